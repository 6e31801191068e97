<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>fleetwarm</groupId>
    <artifactId>fleetwarm</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>fleetwarm-samples</artifactId>
  <packaging>pom</packaging>
  <description>Ordinary services, made of real libraries, on which the lab tries the stock JVM.</description>

  <!-- Only the lab builds orders and catalog, since no test needs their many libraries. -->
  <modules>
    <module>payments</module>
    <module>documents</module>
    <module>shop</module>
    <module>parcels</module>
    <module>quotes</module>
    <module>routes</module>
    <module>kernels</module>
  </modules>

  <properties>
    <knows.nothing.of>fleetwarm:*</knows.nothing.of>
    <maven.compiler.parameters>true</maven.compiler.parameters>
    <!-- No tests here: the lab runs each service and checks its answers. -->
    <maven.test.skip>true</maven.test.skip>
  </properties>

  <build>
    <pluginManagement>
      <plugins>
        <plugin>
          <artifactId>maven-dependency-plugin</artifactId>
          <version>3.9.0</version>
          <executions>
            <execution>
              <phase>prepare-package</phase>
              <goals>
                <goal>copy-dependencies</goal>
              </goals>
              <configuration>
                <includeScope>runtime</includeScope>
                <outputDirectory>${project.build.directory}/lib</outputDirectory>
              </configuration>
            </execution>
          </executions>
        </plugin>
      </plugins>
    </pluginManagement>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <configuration>
          <compilerArgs combine.children="append">
            <!-- Back to javac's default, as in anyone's service. -->
            <arg>-XDstringConcat=indyWithConstants</arg>
          </compilerArgs>
        </configuration>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <profile>
      <id>checks</id>
      <activation>
        <property>
          <name>!quick</name>
        </property>
      </activation>
      <modules>
        <module>lint</module>
      </modules>
    </profile>
  </profiles>
</project>
