#!/bin/sh
# The service gets the launcher's own values in variables such as version, platform, key or cache.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/../../lib/launcher/Show.java"

try() {
  settings=''
  for each; do settings="$settings $each=mine"; done
  env $settings "$bin/java" $jvm -cp classes Show "$@" >expected 2>&1 || broken "$(cat expected)"
  env $settings "$launcher" java -- $jvm -cp classes Show "$@" 2>got.err | cut -c1-70 >got
  compare "$*"
}

try region VERSION
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"
try version platform key value cache home security options count modules agent jar files
finish
