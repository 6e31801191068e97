#!/bin/sh
# If the launcher cannot write its one line to standard error, it exits and the service never starts.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
"$bin/java" $jvm -jar app.jar >/dev/null 2>/dev/full || broken "plain java fails too"

try 'control: a JVM that must run plain' "$launcher" java -- $jvm -XX:ReservedCodeCacheSize=12m -jar app.jar
end_of_control
errors=/dev/full
try 'the same, with standard error on a full disk' "$launcher" java -- $jvm -XX:ReservedCodeCacheSize=12m -jar app.jar
errors=got.err
try 'standard error is closed' sh -c 'exec "$@" 2>&-' sh "$launcher" java -- $jvm -XX:ReservedCodeCacheSize=12m -jar app.jar
finish
