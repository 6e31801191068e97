<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>fleetwarm</groupId>
    <artifactId>fleetwarm</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>fleetwarm-node</artifactId>
  <description>Stores, replicates and serves entries.</description>

  <properties>
    <knows.nothing.of>fleetwarm:fleetwarm-claims,fleetwarm:fleetwarm-runtime</knows.nothing.of>
  </properties>

  <dependencies>
    <dependency>
      <groupId>fleetwarm</groupId>
      <artifactId>fleetwarm-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>fleetwarm</groupId>
      <artifactId>fleetwarm-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-http</artifactId>
    </dependency>
    <dependency>
      <groupId>org.rocksdb</groupId>
      <artifactId>rocksdbjni</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
      <version>4.7.7</version>
    </dependency>
    <dependency>
      <groupId>com.google.code.gson</groupId>
      <artifactId>gson</artifactId>
    </dependency>
  </dependencies>
</project>
