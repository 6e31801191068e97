<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>fleetwarm</groupId>
    <artifactId>fleetwarm</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>fleetwarm-protocol</artifactId>
  <description>Entries, packs and sealing.</description>

  <properties>
    <knows.nothing.of>fleetwarm:fleetwarm-claims,fleetwarm:fleetwarm-runtime,io.netty,org.rocksdb</knows.nothing.of>
    <!-- The decoders are fuzzed in a small heap. -->
    <argLine>-Xmx96m</argLine>
  </properties>

  <dependencies>
    <dependency>
      <groupId>fleetwarm</groupId>
      <artifactId>fleetwarm-codec</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
