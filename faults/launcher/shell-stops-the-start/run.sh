#!/bin/sh
# Where /bin/sh is dash, OPTIND=x or a very low "ulimit -n" stops the launcher, though plain java starts.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"

# both TITLE COMMAND...: the command starts its further arguments.
both() {
  name=$1
  shift
  try "$name, plain java" "$@" "$bin/java" $jvm -jar app.jar
  cmp -s expected got || broken "plain java does not start with $name: $(cat got.err)"
  try "$name" "$@" "$launcher" java -- $jvm -jar app.jar
}

both 'control: OPTIND=2 and 64 descriptors' prlimit --nofile=64 env OPTIND=2
end_of_control
both OPTIND=x env OPTIND=x
both '10 descriptors' prlimit --nofile=10
finish
