#!/bin/sh
# Under ZGC, each start with a fitting AOT cache prints two errors about that cache, though it uses it.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"

# try TITLE COLLECTOR
try() {
  jvm="$2 -Xmx512m"
  prepare -jar app1.jar
  start "$1" -jar app1.jar
  used_cache
  grep -F '[error]' expected.err >expected
  grep -F '[error]' got.err >got
  compare "$1, errors"
}
try "control: G1" -XX:+UseG1GC
end_of_control
try ZGC -XX:+UseZGC
finish
