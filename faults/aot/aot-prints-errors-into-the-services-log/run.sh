#!/bin/sh
# With --aot, a service that sends the JVM's warnings somewhere and has ZGC gets errors there that plain java does not print.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
. "$here/../../lib/claims/claims.sh"
. "$here/../../lib/service.sh"

# both TITLE OPTION...
both() {
  what=$1
  shift
  prepare "$@" -jar app1.jar
  plain "$@" -jar app1.jar
  timeout 60 "$launcher" java --aot aot -- $jvm "$@" -Xlog:class+load:file=loads.log::filecount=0 -jar app1.jar </dev/null >got 2>got.err
  echo "exit $?" >>got
  sed 's/^/stderr: /' expected.err >>expected
  sed '/^fleetwarm: /d; s/^/stderr: /' got.err >>got
  compare "$what"
  grep -q 'starting without the AOT cache.* -Xlog' got.err || used_cache
}
opens=--add-opens=java.base/java.lang=ALL-UNNAMED
both "control: warnings to stderr" -Xlog:disable -Xlog:all=warning:stderr
used_cache
both "control: --add-opens" $opens
used_cache
end_of_control
both "warnings to stderr, and --add-opens" -Xlog:disable -Xlog:all=warning:stderr $opens
both "warnings to stdout with the time, and --add-opens" -Xlog:all=warning:stdout:utctime,level,tags $opens
both "warnings to stderr, and JMX" -Xlog:disable -Xlog:all=warning:stderr -Dcom.sun.management.jmxremote
jvm="-XX:+UseZGC -Xmx512m"
both "warnings to stderr, and ZGC" -Xlog:disable -Xlog:all=warning:stderr
both "the same, with the launcher's advice" -Xlog:disable '-Xlog:all=warning,aot*=off,cds*=off:stderr'
used_cache

service Main
for options in "-XX:+UseG1GC $opens" -XX:+UseZGC; do
  jvm="$options -Xmx512m -Xlog:disable -Xlog:all=warning:stderr"
  seed -jar Main.jar
  prepare -jar Main.jar
  warm_start "shared code with $jvm" Main.mix -jar Main.jar
  grep -q 'starting without the AOT cache.* -Xlog' got.err || used_cache
done
finish
