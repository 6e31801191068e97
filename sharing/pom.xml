<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>fleetwarm</groupId>
    <artifactId>fleetwarm</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>fleetwarm-sharing</artifactId>
  <description>An instance's side of the fleet, for any runtime: the gate, variants, turns and drafts.</description>

  <properties>
    <knows.nothing.of>fleetwarm:fleetwarm-runtime,io.netty,org.rocksdb</knows.nothing.of>
  </properties>

  <dependencies>
    <dependency>
      <groupId>fleetwarm</groupId>
      <artifactId>fleetwarm-claims</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>fleetwarm</groupId>
      <artifactId>fleetwarm-client</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
