<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>fleetwarm</groupId>
    <artifactId>fleetwarm</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>fleetwarm-app</artifactId>
  <description>Tiering, the wiring of an instance, and its command line.</description>

  <dependencies>
    <dependency>
      <groupId>fleetwarm</groupId>
      <artifactId>fleetwarm-claims</artifactId>
      <version>${project.version}</version>
    </dependency>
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
      <groupId>fleetwarm</groupId>
      <artifactId>fleetwarm-runtime</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>fleetwarm</groupId>
      <artifactId>fleetwarm-optimizer</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
