#!/bin/sh
# With BusyBox's realpath, or none, the key of an AOT cache covers no jar's content, and --aot runs stale classes in silence.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
busybox=$(command -v busybox) || broken "this needs busybox"

try() {
  cp app1.jar app.jar
  prepare -jar app.jar
  start "$1, unchanged" -jar app.jar
  used_cache
  cp app2.jar app.jar
  start "$1" -jar app.jar
}

try 'control: the realpath of coreutils'
end_of_control
mkdir tools
"$busybox" --install -s tools
rm tools/timeout
PATH=$work/tools:$PATH
try 'the tools of BusyBox'
cat got.err
finish
