#!/bin/sh
# Under dash, with BusyBox's env in place of GNU's, a variable with a dot never reaches the service.
. "$(dirname "$0")/../../lib/common.sh"
unshare -rm true || broken "no namespaces"
compile classes "$here/../../lib/launcher/Show.java"
jvm="$jvm ${OPTION-}"
cp /usr/bin/env env

# try TITLE PROGRAM: the program is the only env that the launcher sees.
try() {
  title=$1
  set -- unshare -rm sh -c 'mount --bind "$0" /usr/bin/env && exec "$@"' "$2" ./env PATH=/usr/bin spring.profiles.active=prod
  "$@" "$bin/java" $jvm -cp classes Show spring.profiles.active _fleetwarm1 >expected 2>&1 || broken "$(cat expected)"
  "$@" dash "$launcher" java -- $jvm -cp classes Show spring.profiles.active _fleetwarm1 >got 2>got.err
  compare "$title"
}

try "control: GNU's env" "$work/env"
[ "$wrong" = 0 ] || broken "the control failed: $(cat report got.err)"
try "BusyBox's env" "$(command -v busybox)"
cat got.err
finish
