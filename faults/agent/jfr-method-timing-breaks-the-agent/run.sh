#!/bin/sh
# With JFR's method-timing=::<clinit>, warnings about the agent's classes go to the service's standard output, and the agent breaks with a NoSuchFieldError.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/service.sh"
service Shop
seed -jar Shop.jar

# record FILTER
record() {
  set -- "-XX:StartFlightRecording:method-timing=$1,filename=timing.jfr" -Xlog:jfr+startup=off -jar Shop.jar
  plain "$@"
  rm -f instance.json
  instance Shop.mix "$@" >had
  grep -m1 NoSuchFieldError got.err >>got
  [ -s instance.json ] || echo 'and --stats has written no file' >>got
}

record java.lang.Runtime::gc
cmp -s expected got || broken "the control failed: $(cat had got got.err)"
compare "control: one method of the JDK is timed; $(cat had)"
record '::<clinit>'
compare "all static initializers; $(cat had)"
record '::<init>'
compare "all constructors; $(cat had)"
finish
