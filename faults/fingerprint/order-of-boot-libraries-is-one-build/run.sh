#!/bin/sh
# Two releases of a Spring Boot service that differ in the order of their libraries run other classes, but are one build.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
mkdir -p project/src/main/java
cat >project/src/main/java/Main.java <<'END'
public class Main {
  static int mix(int x) { return (x * 31 + 7) ^ (x >>> 3); }

  public static void main(String[] a) throws Exception {
    long sum = 0;
    for (int i = 0; i < 30_000_000; i++) sum += mix(i) & 1;
    System.in.read();
    String origin = "" + org.apache.commons.logging.LogFactory.class.getResource("LogFactory.class");
    System.out.println("LogFactory of " + (origin.contains("spring-jcl") ? "Spring" : "Apache"));
  }
}
END
# Both have a class LogFactory.
apache='<groupId>commons-logging</groupId><artifactId>commons-logging</artifactId><version>1.2</version>'
spring='<groupId>org.springframework</groupId><artifactId>spring-jcl</artifactId><version>6.2.12</version>'

# release FOLDER DEPENDENCY DEPENDENCY: as a jar, unzipped, and extracted by its tools.
release() {
  cat >project/pom.xml <<END
<project>
  <modelVersion>4.0.0</modelVersion>
  <groupId>example</groupId><artifactId>app</artifactId><version>1</version>
  <properties><maven.compiler.release>17</maven.compiler.release></properties>
  <build><plugins>
    <plugin><artifactId>maven-compiler-plugin</artifactId><version>3.14.1</version></plugin>
    <plugin>
      <groupId>org.springframework.boot</groupId><artifactId>spring-boot-maven-plugin</artifactId>
      <version>3.5.7</version>
      <executions><execution><goals><goal>repackage</goal></goals></execution></executions>
    </plugin>
  </plugins></build>
  <dependencies>
    <dependency>$2</dependency>
    <dependency>$3</dependency>
    <dependency><groupId>org.springframework</groupId><artifactId>spring-core</artifactId><version>6.2.12</version></dependency>
  </dependencies>
</project>
END
  rm -rf project/target
  (cd project && MAVEN_OPTS="${MAVEN_OPTS-} -XX:TieredStopAtLevel=1" mvn -q -B -Dmaven.test.skip package) >mvn.log 2>&1 || broken "$(tail mvn.log)"
  mkdir -p "$1/unzipped" && cp project/target/app-1.jar "$1/app.jar"
  (cd "$1/unzipped" && "$bin/jar" xf ../app.jar) || broken "cannot unzip"
  "$bin/java" -Djarmode=tools -jar "$1/app.jar" extract --destination "$1/extracted" >extract.log 2>&1 || broken "$(cat extract.log)"
}
release one "$apache" "$spring"
release two "$spring" "$apache"
sleep 1

two_builds 'control: extracted, so that the manifest has the order' one two -- $jvm -jar extracted/app.jar || broken "the control failed"
two_builds 'a jar' one two -- $jvm -jar app.jar || wrong=1
two_builds 'unzipped' one two -- $jvm -cp unzipped org.springframework.boot.loader.launch.JarLauncher || wrong=1
exit "$wrong"
