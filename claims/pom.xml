<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>fleetwarm</groupId>
    <artifactId>fleetwarm</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>fleetwarm-claims</artifactId>
  <description>Claims, shared claim parts, and the ledger that checks and watches them.</description>

  <properties>
    <knows.nothing.of>fleetwarm:fleetwarm-protocol,fleetwarm:fleetwarm-runtime,org.ow2.asm,io.netty,org.rocksdb</knows.nothing.of>
  </properties>

  <dependencies>
    <dependency>
      <groupId>fleetwarm</groupId>
      <artifactId>fleetwarm-codec</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
