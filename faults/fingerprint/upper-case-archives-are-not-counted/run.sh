#!/bin/sh
# An archive in a folder of code is not in the fingerprint if its suffix is in upper case.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/plugin.sh"
for v in 1 2; do write_service classes$v $v; done

two() {
  for v in 1 2; do
    mkdir -p "$1$v/plugins"
    "$bin/jar" cf "$1$v/plugins/service.$1" -C classes$v .
  done
  two_builds "service.$1" "${1}1" "${1}2" --code plugins -- $jvm -cp ../host Host "plugins/service.$1"
}
two jar || broken "the control failed"
two JAR || wrong=1
two WAR || wrong=1
exit "$wrong"
