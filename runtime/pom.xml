<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>fleetwarm</groupId>
    <artifactId>fleetwarm</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>fleetwarm-runtime</artifactId>
  <description>Modules, hierarchy, interpreter, executor and deoptimization.</description>

  <properties>
    <knows.nothing.of>fleetwarm:fleetwarm-protocol,io.netty,org.rocksdb</knows.nothing.of>
    <library.sources>${project.build.directory}/generated-sources/library</library.sources>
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

  <build>
    <plugins>
      <!-- Compiles src/main/guest, the classes that guest programs use, into ClassFiles.java. -->
      <plugin>
        <artifactId>maven-antrun-plugin</artifactId>
        <executions>
          <execution>
            <id>guest-library</id>
            <phase>generate-sources</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <target xmlns:unless="ant:unless">
                <property name="packed" location="${library.sources}/fleetwarm/runtime/library/ClassFiles.java"/>
                <property name="scratch" location="${project.build.directory}/guest-library"/>
                <uptodate property="current" targetfile="${packed}">
                  <srcfiles dir="src/main" includes="guest/**,packer/**"/>
                </uptodate>
                <delete dir="${scratch}" unless:set="current"/>
                <java sourcefile="src/main/packer/LibraryPacker.java" fork="true" failonerror="true" inputstring="" dir="${project.basedir}" unless:set="current">
                  <jvmarg value="-XX:TieredStopAtLevel=1"/>
                  <arg value="src/main/guest"/>
                  <arg value="${scratch}"/>
                  <arg value="${packed}"/>
                </java>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <executions>
          <execution>
            <id>default-compile</id>
            <configuration>
              <compileSourceRoots>
                <root>${project.build.sourceDirectory}</root>
                <root>${library.sources}</root>
              </compileSourceRoots>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- The host's library and its JIT differ between releases, and neither may show. -->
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
                    <include>CorpusTest,StandardLibraryTest,HostJitTest</include>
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
