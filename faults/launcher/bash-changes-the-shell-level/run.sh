#!/bin/sh
# Under bash, with BusyBox's env in place of GNU's, a service gains SHLVL or gets a lower one.
. "$(dirname "$0")/../../lib/common.sh"
unshare -rm true || broken "no namespaces"
compile classes "$here/../../lib/launcher/Show.java"
cp /usr/bin/env env

# try TITLE PROGRAM ENV_ARGUMENT: the program is the only env that the launcher sees.
try() {
  title=$1
  set -- unshare -rm sh -c 'mount --bind "$0" /usr/bin/env && exec "$@"' "$2" ./env "$3" PATH=/usr/bin
  "$@" "$bin/java" $jvm -cp classes Show SHLVL >expected 2>&1 || broken "$(cat expected)"
  "$@" bash --posix "$launcher" java -- $jvm -cp classes Show SHLVL >got 2>got.err
  compare "$title"
}

try "control: GNU's env" "$work/env" -uSHLVL
[ "$wrong" = 0 ] || broken "the control failed: $(cat report got.err)"
for given in -uSHLVL SHLVL=0 SHLVL=9 SHLVL=deep; do
  try "BusyBox's env, $given" "$(command -v busybox)" $given
done
finish
