#!/bin/sh
# Under "ulimit -f 0", a start with --auto-seed and an empty folder for --aot is killed by SIGXFSZ, where plain java runs.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"

# start TITLE COMMAND...: the output goes through a pipe, which has no size.
start() {
  name=$1
  shift
  {
    prlimit --fsize=0 --core=0 "$@" $jvm -XX:-UsePerfData -jar app.jar </dev/null
    echo "exit $?"
  } 2>/dev/null | cat >got
  compare "$name"
}

start 'control: plain java' "$bin/java"
start 'control: without --aot' "$installed/fleetwarm" java --auto-seed --
end_of_control
start 'with --aot' "$installed/fleetwarm" java --auto-seed --aot aot --
finish
