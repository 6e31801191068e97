#!/bin/sh
# With -Duser.dir, Jetty's base is looked for in the wrong folder, so all web applications have one fingerprint.
# JETTY_HOME may name an unpacked jetty-home 12; else Maven fetches one.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
if [ -z "${JETTY_HOME-}" ]; then
  mvn -q -B dependency:copy -Dartifact=org.eclipse.jetty:jetty-home:12.0.16:tar.gz -DoutputDirectory=. >mvn.log 2>&1 &&
    tar -xzf jetty-home-12.0.16.tar.gz || broken "$(tail mvn.log)"
  JETTY_HOME=$work/jetty-home-12.0.16
fi
for v in 1 2; do
  cat >Fee.java <<END
public class Fee implements jakarta.servlet.ServletContextListener {
  public void contextInitialized(jakarta.servlet.ServletContextEvent e) { System.out.println("fee $v"); }
}
END
  compile war$v/WEB-INF/classes -cp "$JETTY_HOME/lib/jakarta.servlet-api-6.0.0.jar" Fee.java
  echo '<web-app><listener><listener-class>Fee</listener-class></listener></web-app>' >war$v/WEB-INF/web.xml
  mkdir -p base$v/webapps run$v
  echo '--module=http,ee10-deploy' >base$v/start.ini
  "$bin/jar" cf base$v/webapps/app.war -C war$v .
done

# start FOLDER RELEASE: leaves the fingerprint in "build".
start() {
  : >jetty.log
  (cd "$1$2" && exec "$launcher" java --metrics "$metrics" --stats "$work/$1$2.json" -- $jvm -Duser.dir="$work/base$2" \
    -jar "$JETTY_HOME/start.jar" jetty.http.host=127.0.0.1 jetty.http.port=$((${FIRST_PORT:-18700} + 195))) </dev/null >jetty.log 2>&1 &
  jetty=$!
  until grep -q 'Started oejs.Server@' jetty.log; do
    kill -0 $jetty 2>/dev/null || broken "$(cat jetty.log)"
    sleep 0.1
  done
  await_cache $jetty
  kill $jetty
  wait $jetty
  build=$(statistic fingerprint "$1$2.json" | cut -c1-12)
  [ -n "$build" ] && grep -qx "fee $2" jetty.log || broken "$(cat jetty.log)"
}

# both TITLE FOLDER
both() {
  start "$2" 1
  first=$build
  start "$2" 2
  printf '== %s\nexpected: two fingerprints\ngot:      %s (fee 1) and %s (fee 2)\n' "$1" "$first" "$build"
  [ "$first" != "$build" ]
}
both "control: user.dir is the current folder" base || broken "the control failed"
both "user.dir is another folder" run
