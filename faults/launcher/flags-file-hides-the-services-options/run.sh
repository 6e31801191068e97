#!/bin/sh
# With -XX:Flags=FILE the agent hides the service's own options in place of the launcher's, so a child that copies them lacks them.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Main.java"
jvm="-Dfee=25 $jvm"

# both TITLE OPTION...
both() {
  title=$1
  shift
  plain "$@" -cp classes Main parent
  "$launcher" java -- $jvm "$@" -cp classes Main parent </dev/null >got 2>got.err
  echo "exit $?" >>got
  compare "$title"
}

both 'control: the flag is on the command line' -XX:+UseStringDeduplication
[ "$wrong" = 0 ] || broken "the control failed: $(cat report got.err)"
echo +UseStringDeduplication >flags
both 'a file with one flag' -XX:Flags=flags
printf '%s\n' +AlwaysPreTouch MaxGCPauseMillis=100 >>flags
both 'a file with three' -XX:Flags=flags
finish
