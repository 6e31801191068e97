#!/bin/sh
# Jetty, started in its base folder as its manual says, has one fingerprint for all web applications.
# JETTY_HOME may name an unpacked jetty-home 12; else Maven fetches one.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
if [ -z "${JETTY_HOME-}" ]; then
  mvn -q -B dependency:copy -Dartifact=org.eclipse.jetty:jetty-home:12.0.16:tar.gz -DoutputDirectory=. >mvn.log 2>&1 &&
    tar -xzf jetty-home-12.0.16.tar.gz || broken "$(tail mvn.log)"
  JETTY_HOME=$work/jetty-home-12.0.16
fi
for v in 1 2; do
  write_service war$v/WEB-INF/classes $v
  mkdir base$v
  (cd base$v && "$bin/java" -jar "$JETTY_HOME/start.jar" --add-modules=http,ee10-deploy) >add.log 2>&1 ||
    broken "$(cat add.log)"
  "$bin/jar" cf base$v/webapps/app.war -C war$v .
done

# fingerprint BASE JVM_OPTION
fingerprint() {
  : >jetty.log
  (cd "$1" && exec "$launcher" java --stats "$work/$1.json" -- $jvm $2 -jar "$JETTY_HOME/start.jar" \
    jetty.http.host=127.0.0.1 jetty.http.port=$((port + 200))) </dev/null >jetty.log 2>&1 &
  jetty=$!
  until grep -q 'Started oejs.Server@' jetty.log; do
    kill -0 $jetty 2>/dev/null || broken "$(cat jetty.log)"
    sleep 0.1
  done
  kill $jetty
  wait $jetty
}

both() {
  fingerprint base1 "$2" && :
  fingerprint base2 "$2" && :
  a=$(statistic fingerprint base1.json | cut -c1-12) b=$(statistic fingerprint base2.json | cut -c1-12)
  printf '== %s\nexpected: two fingerprints\ngot:      %s and %s\n' "$1" "$a" "$b"
  [ "$a" != "$b" ]
}

both 'control: with -Djetty.base=.' -Djetty.base=. || broken "the control failed"
both 'java -jar $JETTY_HOME/start.jar' '' || wrong=1
exit "$wrong"
