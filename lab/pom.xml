<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>fleetwarm</groupId>
    <artifactId>fleetwarm</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>fleetwarm-lab</artifactId>
  <description>Sample services, rollouts, fault injection and benchmarks.</description>

  <dependencies>
    <dependency>
      <groupId>fleetwarm</groupId>
      <artifactId>fleetwarm-app</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>fleetwarm</groupId>
      <artifactId>fleetwarm-node</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.google.code.gson</groupId>
      <artifactId>gson</artifactId>
    </dependency>
  </dependencies>
</project>
