<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>fleetwarm</groupId>
    <artifactId>fleetwarm</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>fleetwarm-lab</artifactId>
  <description>Sample services, rollouts, fault injection and benchmarks.</description>

  <dependencies>
    <!-- Only so that it is built first. -->
    <dependency>
      <groupId>fleetwarm</groupId>
      <artifactId>fleetwarm-distribution</artifactId>
      <version>${project.version}</version>
      <type>pom</type>
    </dependency>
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
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-http2</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.code.gson</groupId>
      <artifactId>gson</artifactId>
    </dependency>
    <dependency>
      <groupId>org.ow2.asm</groupId>
      <artifactId>asm-commons</artifactId>
      <version>9.11.1</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
      <version>4.7.7</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <!-- The lab joins the installed form, ahead of its own *IT tests. -->
      <plugin>
        <artifactId>maven-antrun-plugin</artifactId>
        <executions>
          <execution>
            <id>install-layout</id>
            <phase>package</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <target>
                <ant antfile="${fleetwarm.root}/distribution/build.xml" target="add-last-module" inheritrefs="true">
                  <property name="module.jar" value="${project.build.directory}/${project.build.finalName}.jar"/>
                  <property name="began" value="${maven.build.timestamp}"/>
                </ant>
              </target>
            </configuration>
          </execution>
          <execution>
            <id>distribution</id>
            <phase>pre-integration-test</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <target>
                <ant antfile="${fleetwarm.root}/distribution/build.xml" target="archive"/>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- For the fuzzer's oracle, as in conf/lab.options. -->
          <argLine>-XX:-OmitStackTraceInFastThrow</argLine>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-failsafe-plugin</artifactId>
        <version>3.6.1</version>
        <configuration>
          <systemPropertyVariables>
            <fleetwarm.launcher>${fleetwarm.home}/fleetwarm</fleetwarm.launcher>
            <fleetwarm.distribution>${fleetwarm.distribution}</fleetwarm.distribution>
            <fleetwarm.release>${project.version}</fleetwarm.release>
            <fleetwarm.root>${fleetwarm.root}</fleetwarm.root>
            <!-- Classes run side by side, and so do tests that are marked CONCURRENT: one for every four cores. -->
            <junit.jupiter.execution.parallel.enabled>true</junit.jupiter.execution.parallel.enabled>
            <junit.jupiter.execution.parallel.config.dynamic.factor>0.25</junit.jupiter.execution.parallel.config.dynamic.factor>
            <junit.jupiter.execution.parallel.mode.classes.default>concurrent</junit.jupiter.execution.parallel.mode.classes.default>
            <!-- A fork-join pool would start more tests while others wait. -->
            <junit.jupiter.execution.parallel.config.executor-service>worker_thread_pool</junit.jupiter.execution.parallel.config.executor-service>
            <junit.jupiter.testclass.order.default>org.junit.jupiter.api.ClassOrderer$OrderAnnotation</junit.jupiter.testclass.order.default>
          </systemPropertyVariables>
        </configuration>
        <executions>
          <execution>
            <goals>
              <goal>integration-test</goal>
              <goal>verify</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- The fuzzer and the corpus once more, with the newer JDK as host and as oracle. -->
    <profile>
      <id>also-on-jdk-25</id>
      <activation>
        <property>
          <name>env.JAVA25_HOME</name>
        </property>
      </activation>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-surefire-plugin</artifactId>
            <executions>
              <execution>
                <id>on-jdk-25</id>
                <goals>
                  <goal>test</goal>
                </goals>
                <configuration>
                  <jvm>${env.JAVA25_HOME}/bin/java</jvm>
                  <reportNameSuffix>jdk25</reportNameSuffix>
                  <includes>
                    <include>DifferentialTest,CorpusTiersTest,LinkingTrapsTest</include>
                  </includes>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
