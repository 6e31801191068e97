#!/bin/sh
# With --aot, a Spring Boot war loses its pages: what plain java serves gets a 404.
. "$(dirname "$0")/../../lib/common.sh"
mkdir -p project/src/main/java/shop project/src/main/webapp
cat >project/pom.xml <<END
<project>
  <modelVersion>4.0.0</modelVersion>
  <groupId>example</groupId><artifactId>shop</artifactId><version>1</version><packaging>war</packaging>
  <properties><maven.compiler.release>17</maven.compiler.release></properties>
  <build><plugins>
    <plugin><artifactId>maven-compiler-plugin</artifactId><version>3.14.1</version></plugin>
    <plugin><artifactId>maven-war-plugin</artifactId><version>3.4.0</version></plugin>
    <plugin>
      <groupId>org.springframework.boot</groupId><artifactId>spring-boot-maven-plugin</artifactId>
      <version>3.5.7</version>
      <executions><execution><goals><goal>repackage</goal></goals></execution></executions>
    </plugin>
  </plugins></build>
  <dependencies><dependency>
    <groupId>org.springframework.boot</groupId><artifactId>spring-boot-starter-web</artifactId><version>3.5.7</version>
  </dependency></dependencies>
</project>
END
echo 'our prices' >project/src/main/webapp/prices.html
cat >project/src/main/java/shop/Shop.java <<'END'
package shop;

import java.net.*;
import org.springframework.boot.*;

/** Starts, asks itself for a page, and stops. */
@org.springframework.boot.autoconfigure.SpringBootApplication
public class Shop {
  public static void main(String[] a) throws Exception {
    try (var context = SpringApplication.run(Shop.class, a)) {
      String page = "http://127.0.0.1:" + Integer.getInteger("server.port") + "/prices.html";
      var asked = (HttpURLConnection) URI.create(page).toURL().openConnection(Proxy.NO_PROXY);
      System.out.println("GET /prices.html: " + asked.getResponseCode());
    }
  }
}
END
(cd project && mvn -q -B -Dmaven.test.skip package) >mvn.log 2>&1 || broken "$(tail mvn.log)"
cp project/target/shop-1.war shop.war
set -- -Dserver.address=127.0.0.1 -Dserver.port=$((${FIRST_PORT:-18700} + 200)) \
  -Dlogging.level.root=off -Dspring.main.banner-mode=off -jar shop.war

# start TITLE OPTION ARGUMENT...
start() {
  title=$1 option=$2
  shift 2
  timeout 60 "$launcher" java $option -- $jvm "$@" </dev/null >got 2>got.err
  echo "exit $?" >>got
  compare "$title"
}

plain "$@"
start 'control: without --aot' '' "$@"
if [ "$wrong" != 0 ] || ! grep -q 200 expected; then broken "the control failed: $(cat report expected.err)"; fi
"$launcher" prepare --aot aot -- $jvm -Dspring.context.exit=onRefresh "$@" </dev/null >prepare.log 2>&1 ||
  echo "prepare refused: $(tail -1 prepare.log)"
start 'with --aot' --aot=aot "$@"
finish
