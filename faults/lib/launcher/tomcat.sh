# shellcheck shell=sh disable=SC2034,SC2154
# Tomcat 10.1 in the folder t: TOMCAT_TGZ names the archive, or else Maven fetches it. Source it after builds.sh.
if [ -z "${TOMCAT_TGZ-}" ]; then
  mvn -q -B org.apache.maven.plugins:maven-dependency-plugin:3.6.1:copy -DoutputDirectory=. \
    -Dartifact=org.apache.tomcat:tomcat:10.1.48:tar.gz >mvn.log 2>&1 || broken "no Tomcat: $(tail -3 mvn.log)"
  TOMCAT_TGZ=tomcat-10.1.48.tar.gz
fi
mkdir t && tar xzf "$TOMCAT_TGZ" -C t --strip-components=1 || broken "no Tomcat"
http=$((${FIRST_PORT:-18700} + 195))
sed -i "s/port=\"8005\"/port=\"-1\"/; s/port=\"8080\"/port=\"$http\" address=\"127.0.0.1\"/" t/conf/server.xml
rm -rf t/webapps/*

# application FOLDER FEE
application() {
  cat >Fee.java <<END
@jakarta.servlet.annotation.WebListener
public class Fee implements jakarta.servlet.ServletContextListener {
  public void contextInitialized(jakarta.servlet.ServletContextEvent e) { System.out.println("fee $2"); }
}
END
  compile "$1/WEB-INF/classes" -cp t/lib/servlet-api.jar Fee.java
}

# tomcat COMMAND OPTION...: runs COMMAND once Tomcat is up, and leaves the fingerprint in "build".
tomcat() {
  command=$1
  shift
  : >tomcat.log
  rm -f stats.json
  "$launcher" java --metrics "$metrics" --stats stats.json "$@" -- $jvm -Dcatalina.base="$work/t" -Dcatalina.home="$work/t" \
    -cp t/bin/bootstrap.jar:t/bin/tomcat-juli.jar org.apache.catalina.startup.Bootstrap start >tomcat.log 2>&1 &
  service=$!
  until grep -q 'Server startup' tomcat.log || ! kill -0 $service 2>/dev/null; do sleep 0.2; done
  $command
  await_cache $service
  kill $service
  wait $service
  build=$(statistic fingerprint stats.json | cut -c1-12) fee=$(grep '^fee' tomcat.log)
  [ -n "$build" ] && [ -n "$fee" ] || broken "$(cat tomcat.log)"
}

# two_releases TITLE DEPLOY: "DEPLOY FEE" puts a release in place. Each is started twice, the second time unpacked.
two_releases() {
  builds=''
  for release in 1 2; do
    rm -rf shop t/webapps/* t/work/*
    $2 $release
    tomcat :
    builds="$builds $build"
    case $fee in "fee $release"*) ;; *) broken "release $release prints $fee" ;; esac
    tomcat :
    builds="$builds $build"
  done
  echo "== $1"
  echo "expected: two fingerprints, each twice"
  echo "got:     $builds"
  set -- $builds
  [ "$1" = "$2" ] && [ "$2" != "$3" ] && [ "$3" = "$4" ]
}
