#!/bin/sh
# The launcher takes all options in the "#!" line of a Java script for one, and so adds its agent to a JVM that cannot start with it.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
ln -s "$bin/java" java

# script TITLE OPTION
script() {
  printf '#!./java --source 21 -Xlog:disable %s\nclass Job { public static void main(String[] a) { System.out.println("hello"); } }\n' "$2" >script
  chmod +x script
  try "$1" env "LD_PRELOAD=$installed/lib/libfleetwarm.so" ./script
}
try() {
  title=$1
  shift
  "$@" </dev/null >got 2>got.err
  echo "exit $?" >>got
  compare "$title"
}
script control -Xmx256m
end_of_control
script 'it may write an archive' -XX:+RecordDynamicDumpInfo
finish
