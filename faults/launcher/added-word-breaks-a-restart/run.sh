#!/bin/sh
# A service cannot restart itself from ProcessHandle if the launcher's word takes its command line past 4 KiB, or has a bracket.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Main.java"

# both TITLE NAME PADDING WAY
both() {
  title=$1 name=$2
  set -- "-Dpadding=$(head -c "$3" /dev/zero | tr '\0' a)" -cp classes Main "$4"
  plain "$@"
  "$launcher" java --name "$name" -- $jvm "$@" </dev/null >got 2>got.err
  echo "exit $?" >>got
  compare "$title"
}

both 'control: a short list' v1 1 list
both 'control: a short line' v1 1 line
[ "$wrong" = 0 ] || broken "the control failed: $(cat report got.err)"
both 'about 4,000 bytes under plain java' v1 $((3900 - ${#bin})) list
both 'a name with brackets' 'v1(beta)' 1 line
finish
