<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>fleetwarm</groupId>
    <artifactId>fleetwarm</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>fleetwarm-client</artifactId>
  <description>Fetches, follows and publishes entries, within deadlines.</description>

  <properties>
    <knows.nothing.of>fleetwarm:fleetwarm-claims,fleetwarm:fleetwarm-runtime,io.netty,org.rocksdb</knows.nothing.of>
  </properties>

  <dependencies>
    <dependency>
      <groupId>fleetwarm</groupId>
      <artifactId>fleetwarm-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
