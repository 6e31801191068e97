#!/bin/sh
# Two releases share a fingerprint if a library has moved from a web archive's WEB-INF/lib to WEB-INF/lib-provided, where Tomcat does not load it.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/tomcat.sh"
echo 'public class Surcharge {}' >Surcharge.java
compile library Surcharge.java
"$bin/jar" cf surcharge.jar -C library .
cat >Fee.java <<'END'
@jakarta.servlet.annotation.WebListener
public class Fee implements jakarta.servlet.ServletContextListener {
  public void contextInitialized(jakarta.servlet.ServletContextEvent event) {
    try { Class.forName("Surcharge"); System.out.println("fee 1"); }
    catch (ClassNotFoundException e) { System.out.println("fee 2"); }
  }
}
END
compile classes -cp t/lib/servlet-api.jar Fee.java
deploy() {
  mkdir -p shop/WEB-INF/lib shop/WEB-INF/lib-provided
  cp -r classes shop/WEB-INF
  if [ "$1" = 1 ]; then cp surcharge.jar shop/WEB-INF/lib; else cp surcharge.jar "$second"; fi
  "$bin/jar" cf t/webapps/shop.war -C shop .
}
second=gone.jar
two_releases "control: the second release lacks the library" deploy || broken "the control failed"
second=shop/WEB-INF/lib-provided
two_releases "the second release has it in lib-provided" deploy
