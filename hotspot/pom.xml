<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>fleetwarm</groupId>
    <artifactId>fleetwarm</artifactId>
    <version>${revision}</version>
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
    <for21>${project.build.directory}/jdk21</for21>
    <!-- Without one, JDK 21 gets no agent. -->
    <jdk21.home></jdk21.home>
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
            <arg>--add-exports=java.base/jdk.internal.jimage.decompressor=ALL-UNNAMED</arg>
            <arg>--add-exports=java.base/jdk.internal.loader=ALL-UNNAMED</arg>
            <arg>--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED</arg>
            <arg>--add-exports=java.base/jdk.internal.module=ALL-UNNAMED</arg>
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
            --add-exports=java.base/jdk.internal.jimage.decompressor=ALL-UNNAMED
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
                <delete dir="${for21}"/>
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
                  <jar destfile="${lib}/agent.jar" compress="false" basedir="${project.build.directory}/agent" includes="**/NamedAgent.class">
                    <manifest>
                      <attribute name="Premain-Class" value="fleetwarm.hotspot.agent.NamedAgent"/>
                    </manifest>
                  </jar>
                  <tool classname="fleetwarm.hotspot.packaging.StartLibrary">
                    <jvmarg value="--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED"/>
                    <arg file="${project.build.directory}/agent"/>
                    <arg file="${lib}/start.so"/>
                  </tool>
                  <macrodef name="engine">
                    <attribute name="jdk"/>
                    <attribute name="classes"/>
                    <attribute name="unmarked"/>
                    <attribute name="marked"/>
                    <attribute name="jar"/>
                    <attribute name="heap"/>
                    <sequential>
                      <delete dir="@{marked}"/>
                      <delete file="@{unmarked}"/>
                      <zip destfile="@{unmarked}" compress="false">
                        <fileset dir="@{classes}" excludes="**/agent/** **/packaging/**"/>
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
                      <unzip src="@{unmarked}" dest="@{marked}"/>
                      <tool classname="fleetwarm.hotspot.packaging.PrivateNames">
                        <arg file="@{marked}"/>
                      </tool>
                      <!-- The first entry stands for all others in a fingerprint. -->
                      <checksum algorithm="SHA-256" totalproperty="digest.@{jar}" todir="@{marked}-digests" forceoverwrite="true">
                        <fileset dir="@{marked}"/>
                      </checksum>
                      <echo file="${project.build.directory}/digest" message="${digest.@{jar}}"/>
                      <zip destfile="${lib}/@{jar}" compress="false">
                        <fileset file="${project.build.directory}/digest"/>
                        <fileset dir="@{marked}"/>
                      </zip>
                      <java classname="fleetwarm.hotspot.packaging.HeapLibrary" fork="true" jvm="@{jdk}/bin/java" failonerror="true">
                        <classpath path="@{classes}"/>
                        <classpath refid="maven.compile.classpath"/>
                        <jvmarg value="--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED"/>
                        <arg file="${lib}/@{heap}"/>
                      </java>
                    </sequential>
                  </macrodef>
                  <engine jdk="${jdk25.home}" classes="${project.build.outputDirectory}" unmarked="${unmarked}" marked="${marked}" jar="hotspot.jar" heap="heap.so"/>
                  <echo if:blank="${jdk21.home}" level="warning" message="This build will run JDK 21 as plain java. To serve it, name one in JAVA21_HOME."/>
                  <sequential unless:blank="${jdk21.home}">
                    <mkdir dir="${for21}/classes"/>
                    <!-- Without the classes for JDK 25, so that one that 21 lacks is missed. -->
                    <pathconvert property="libraries">
                      <restrict>
                        <path refid="maven.compile.classpath"/>
                        <name name="*.jar"/>
                      </restrict>
                    </pathconvert>
                    <javac srcdir="src/main/java:src/main/jdk21" destdir="${for21}/classes" classpath="${libraries}" executable="${jdk21.home}/bin/javac" fork="true"
                           debug="true" encoding="UTF-8" includeantruntime="false" createMissingPackageInfoClass="false">
                      <compilerarg line="-proc:none -XDstringConcat=inline -J-XX:TieredStopAtLevel=1"/>
                      <compilerarg value="--add-exports=java.base/jdk.internal.jimage.decompressor=ALL-UNNAMED"/>
                      <compilerarg value="--add-exports=java.base/jdk.internal.loader=ALL-UNNAMED"/>
                      <compilerarg value="--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED"/>
                      <compilerarg value="--add-exports=java.base/jdk.internal.module=ALL-UNNAMED"/>
                    </javac>
                    <engine jdk="${jdk21.home}" classes="${for21}/classes" unmarked="${for21}/unmarked.jar" marked="${for21}/marked" jar="hotspot-21.jar" heap="heap.so.21"/>
                  </sequential>
                </sequential>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- With the linter, a change that does not compile for JDK 21 is found, if checks/install.sh has run. -->
    <profile>
      <id>installed-21</id>
      <activation>
        <property>
          <name>!quick</name>
        </property>
        <file>
          <exists>${user.home}/.cache/fleetwarm-tests/conda-jdk-21/lib/jvm/bin/javac</exists>
        </file>
      </activation>
      <properties>
        <jdk21.home>${user.home}/.cache/fleetwarm-tests/conda-jdk-21/lib/jvm</jdk21.home>
      </properties>
    </profile>
    <profile>
      <id>named-21</id>
      <activation>
        <property>
          <name>env.JAVA21_HOME</name>
        </property>
      </activation>
      <properties>
        <jdk21.home>${env.JAVA21_HOME}</jdk21.home>
      </properties>
    </profile>
  </profiles>
</project>
