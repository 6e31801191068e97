<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>fleetwarm</groupId>
    <artifactId>fleetwarm</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>fleetwarm-optimizer</artifactId>
  <description>Turns a routine and its profile into code and claims.</description>

  <properties>
    <knows.nothing.of>fleetwarm:fleetwarm-protocol,io.netty,org.rocksdb</knows.nothing.of>
  </properties>

  <dependencies>
    <dependency>
      <groupId>fleetwarm</groupId>
      <artifactId>fleetwarm-claims</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>fleetwarm</groupId>
      <artifactId>fleetwarm-runtime</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
