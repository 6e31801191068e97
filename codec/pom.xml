<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>fleetwarm</groupId>
    <artifactId>fleetwarm</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>fleetwarm-codec</artifactId>
  <description>The byte encoding that claims, code and messages share.</description>

  <properties>
    <knows.nothing.of>fleetwarm:*,io.netty,org.rocksdb</knows.nothing.of>
  </properties>
</project>
