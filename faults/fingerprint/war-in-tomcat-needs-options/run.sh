#!/bin/sh
# A WAR in Tomcat's webapps never seeds unless --code names it and Tomcat's libraries, and --not-code the compiled pages.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/packaged.sh"
. "$here/../../lib/launcher/tomcat.sh"
cat >Main.java <<'END'
@jakarta.servlet.annotation.WebListener
public class Main implements jakarta.servlet.ServletContextListener {
  static int mix(int x) { return (x * 31 + 7) ^ (x >>> 3); }

  public void contextInitialized(jakarta.servlet.ServletContextEvent started) {
    new Thread(() -> {
      long sum = 0;
      for (int i = 0, calls = Integer.getInteger("calls", 5); i < calls; i++) sum += mix(i);
      try (var page = java.net.URI.create(System.getProperty("page")).toURL().openStream()) {
        System.in.read();
        System.out.println(sum + mix(9) + " " + new String(page.readAllBytes()).strip());
      } catch (java.io.IOException e) {
        System.out.println(e);
      }
      System.exit(0);
    }).start();
  }
}
END
echo 'class Added {}' >Added.java
compile shop/WEB-INF/classes -cp t/lib/servlet-api.jar Main.java
compile added/WEB-INF/classes Added.java
echo '<%= 6 * 7 %>' >shop/index.jsp
"$bin/jar" cf t/webapps/shop.war -C shop .
set -- -Dpage="http://127.0.0.1:$http/shop/" -Dcatalina.base="$work/t" -Dcatalina.home="$work/t" \
  -cp t/bin/bootstrap.jar:t/bin/tomcat-juli.jar org.apache.catalina.startup.Bootstrap start

packed=$(doctors_build "$@")
change_the_war() { "$bin/jar" uf t/webapps/shop.war -C added .; }
needs_no_options "a WAR" Main.mix change_the_war "$@"
grep -q ' 42$' expected || broken "the page was not served: $(cat expected)"
echo "$packed" >expected
echo "${build-}" >got
compare "its build before and after Tomcat has unpacked it"

rm -r t/webapps/* t/work/*
mv shop t/webapps
change_the_folder() { cp -R added/WEB-INF t/webapps/shop; }
needs_no_options "a folder" Main.mix change_the_folder "$@"
finish
