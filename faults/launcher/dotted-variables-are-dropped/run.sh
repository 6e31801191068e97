#!/bin/sh
# Environment variables with a dot or a dash in their names never reach the service.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/../../lib/launcher/Show.java"

# env itself must start both: a shell in between would drop the variables too.
try() {
  env "$1=prod" "$bin/java" $jvm -cp classes Show "$1" >expected 2>&1 || broken "$(cat expected)"
  env "$1=prod" "$launcher" java -- $jvm -cp classes Show "$1" >got 2>got.err
  compare "$1, by fleetwarm java"
  env "$1=prod" "${launcher%/*}/bin/java" $jvm -cp classes Show "$1" >got 2>got.err
  compare "$1, by bin/java"
}

try SPRING_PROFILES_ACTIVE
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"
try spring.profiles.active
try db-password
finish
