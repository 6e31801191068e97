<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>fleetwarm</groupId>
    <artifactId>fleetwarm</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>fleetwarm-runtime</artifactId>
  <description>Modules, hierarchy, interpreter, executor and deoptimization.</description>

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
      <groupId>org.ow2.asm</groupId>
      <artifactId>asm</artifactId>
    </dependency>
  </dependencies>
</project>
