#!/bin/sh
# A service with -Xlog:all=off starts without its AOT cache, for errors that the JVM would never log.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
opened="$jvm --add-opens=java.base/java.lang=ALL-UNNAMED"

# try TITLE OPTION
try() {
  jvm="$opened $2"
  prepare -jar app1.jar
  start "$1" -jar app1.jar
  echo "it uses the file" >expected
  if grep -q 'Main source: shared objects file' loads.log; then echo "it uses the file"; else cat got.err; fi >got
  compare "$1: its classes"
}
try "control: -Xlog:disable" -Xlog:disable
end_of_control
try "-Xlog:all=off" -Xlog:all=off
finish
