<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>fleetwarm</groupId>
    <artifactId>fleetwarm</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>fleetwarm-hotspot</artifactId>
  <description>Shared machine code on the stock JVM: claims, relocation and install, and a seeder that reads C2.</description>

  <properties>
    <knows.nothing.of>fleetwarm:fleetwarm-runtime,fleetwarm:fleetwarm-node,io.netty,org.rocksdb</knows.nothing.of>
    <!-- With a release, javac would hide the JDK's internals. -->
    <maven.compiler.release></maven.compiler.release>
    <maven.compiler.source>25</maven.compiler.source>
    <maven.compiler.target>25</maven.compiler.target>
    <maven.main.skip>${jdk25.missing}</maven.main.skip>
    <maven.test.skip>${jdk25.missing}</maven.test.skip>
    <lib>${project.build.directory}/lib</lib>
    <!-- The agent's classes before and after PrivateNames. Tests that call them take the first. -->
    <unmarked>${project.build.directory}/unmarked.jar</unmarked>
    <marked>${project.build.directory}/marked</marked>
  </properties>

  <dependencies>
    <dependency>
      <groupId>fleetwarm</groupId>
      <artifactId>fleetwarm-sharing</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.ow2.asm</groupId>
      <artifactId>asm-analysis</artifactId>
      <version>9.11.1</version>
    </dependency>
    <dependency>
      <!-- Only the build runs it. -->
      <groupId>org.ow2.asm</groupId>
      <artifactId>asm-commons</artifactId>
      <version>9.11.1</version>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <!-- Only its classes for X25519 are shipped, in hotspot.jar. -->
      <groupId>org.bouncycastle</groupId>
      <artifactId>bcprov-jdk18on</artifactId>
      <version>1.84</version>
      <scope>provided</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <configuration>
          <fork>true</fork>
          <createMissingPackageInfoClass>false</createMissingPackageInfoClass>
          <executable>${jdk25.home}/bin/javac</executable>
          <compilerArgs combine.children="append">
            <arg>--add-exports=java.base/jdk.internal.loader=ALL-UNNAMED</arg>
            <arg>--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED</arg>
            <!-- For the linter, as in .mvn/jvm.config. -->
            <arg>-J--sun-misc-unsafe-memory-access=allow</arg>
            <arg>-XDaddTypeAnnotationsToSymbol=true</arg>
            <arg>-J--add-exports=jdk.compiler/com.sun.tools.javac.api=ALL-UNNAMED</arg>
            <arg>-J--add-exports=jdk.compiler/com.sun.tools.javac.file=ALL-UNNAMED</arg>
            <arg>-J--add-exports=jdk.compiler/com.sun.tools.javac.main=ALL-UNNAMED</arg>
            <arg>-J--add-exports=jdk.compiler/com.sun.tools.javac.model=ALL-UNNAMED</arg>
            <arg>-J--add-exports=jdk.compiler/com.sun.tools.javac.parser=ALL-UNNAMED</arg>
            <arg>-J--add-exports=jdk.compiler/com.sun.tools.javac.processing=ALL-UNNAMED</arg>
            <arg>-J--add-exports=jdk.compiler/com.sun.tools.javac.tree=ALL-UNNAMED</arg>
            <arg>-J--add-exports=jdk.compiler/com.sun.tools.javac.util=ALL-UNNAMED</arg>
            <arg>-J--add-opens=jdk.compiler/com.sun.tools.javac.code=ALL-UNNAMED</arg>
            <arg>-J--add-opens=jdk.compiler/com.sun.tools.javac.comp=ALL-UNNAMED</arg>
          </compilerArgs>
        </configuration>
        <executions>
          <execution>
            <id>default-compile</id>
            <configuration>
              <!-- The agent is here for the linter's sake. Its jar is compiled below. -->
              <compileSourceRoots>
                <root>${project.basedir}/src/main/java</root>
                <root>${project.basedir}/src/main/jdk25</root>
                <root>${project.basedir}/src/agent/java</root>
              </compileSourceRoots>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <jvm>${jdk25.home}/bin/java</jvm>
          <argLine>--add-exports=java.base/jdk.internal.loader=ALL-UNNAMED
            --add-exports=java.base/jdk.internal.misc=ALL-UNNAMED
            --add-exports=java.base/sun.security.provider=ALL-UNNAMED
            --add-exports=java.base/com.sun.crypto.provider=ALL-UNNAMED
            --add-opens=java.base/java.security=ALL-UNNAMED
            --add-opens=java.base/javax.crypto=ALL-UNNAMED</argLine>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-antrun-plugin</artifactId>
        <executions>
          <execution>
            <id>lay-out</id>
            <phase>package</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <target xmlns:if="ant:if" xmlns:unless="ant:unless">
                <delete dir="${lib}"/>
                <delete dir="${marked}"/>
                <delete file="${unmarked}"/>
                <echo if:true="${jdk25.missing}" level="error" message="The hotspot module was skipped: it needs a JDK 25. Name one in JAVA25_HOME."/>
                <sequential unless:true="${jdk25.missing}">
                  <presetdef name="tool">
                    <java fork="true" jvm="${jdk25.home}/bin/java" classpathref="maven.compile.classpath" failonerror="true"/>
                  </presetdef>
                  <!-- The agent must load on an older JDK too, if only to say that it is one. -->
                  <delete dir="${project.build.directory}/agent"/>
                  <mkdir dir="${project.build.directory}/agent"/>
                  <javac srcdir="src/agent/java" destdir="${project.build.directory}/agent" release="11" includeantruntime="false" fork="true">
                    <compilerarg line="-Xlint:all -Werror -XDstringConcat=inline"/>
                  </javac>
                  <tool classname="fleetwarm.hotspot.packaging.PrivateNames">
                    <arg file="${project.build.directory}/agent"/>
                  </tool>
                  <jar destfile="${lib}/agent.jar" compress="false" basedir="${project.build.directory}/agent">
                    <manifest>
                      <attribute name="Premain-Class" value="fleetwarm.hotspot.agent.Agent"/>
                    </manifest>
                  </jar>
                  <!-- With this one the JVM finds the agent without a search of the class path. -->
                  <jar destfile="${lib}/boot/agent.jar" compress="false">
                    <manifest>
                      <attribute name="Premain-Class" value="fleetwarm.hotspot.agent.Agent"/>
                      <attribute name="Boot-Class-Path" value="../agent.jar"/>
                    </manifest>
                  </jar>
                  <zip destfile="${unmarked}" compress="false">
                    <fileset dir="${project.build.outputDirectory}" excludes="**/agent/** **/packaging/**"/>
                    <zipfileset src="${org.bouncycastle:bcprov-jdk18on:jar}">
                      <include name="org/bouncycastle/math/ec/rfc7748/X25519*.class"/>
                      <include name="org/bouncycastle/math/raw/Mod.class"/>
                      <include name="org/bouncycastle/math/raw/Nat.class"/>
                      <include name="org/bouncycastle/util/Arrays.class"/>
                      <include name="org/bouncycastle/util/Integers.class"/>
                    </zipfileset>
                    <restrict>
                      <archives>
                        <zips>
                          <restrict>
                            <path refid="maven.runtime.classpath"/>
                            <or>
                              <name name="*fleetwarm-*.jar"/>
                              <name name="*/org/ow2/asm/*.jar"/>
                            </or>
                          </restrict>
                        </zips>
                      </archives>
                      <name name="**/*.class"/>
                      <not>
                        <name name="module-info.class"/>
                      </not>
                    </restrict>
                  </zip>
                  <unzip src="${unmarked}" dest="${marked}"/>
                  <tool classname="fleetwarm.hotspot.packaging.PrivateNames">
                    <arg file="${marked}"/>
                  </tool>
                  <!-- The first entry stands for all others in a fingerprint. -->
                  <checksum algorithm="SHA-256" totalproperty="engine.digest" todir="${marked}-digests" forceoverwrite="true">
                    <fileset dir="${marked}"/>
                  </checksum>
                  <echo file="${project.build.directory}/digest" message="${engine.digest}"/>
                  <zip destfile="${lib}/hotspot.jar" compress="false">
                    <fileset file="${project.build.directory}/digest"/>
                    <fileset dir="${marked}"/>
                  </zip>
                  <tool classname="fleetwarm.hotspot.packaging.HeapLibrary">
                    <jvmarg value="--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED"/>
                    <arg file="${lib}/heap.so"/>
                  </tool>
                </sequential>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
