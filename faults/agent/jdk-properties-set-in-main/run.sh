#!/bin/sh
# Each property that the JDK reads when it opens its first jar is lost if main sets it.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Late.java"
"$bin/jar" cf other.jar -C classes .
for package in java.lang java.util.zip sun.nio.fs; do jvm="$jvm --add-opens=java.base/$package=ALL-UNNAMED"; done
plain -cp classes Late 5
taken=6
! is_jdk_21 || taken=5 # It has read java.security.debug before main.
[ "$(grep -Ec ': (true|11)$|too large' expected)" = $taken ] || broken "plain java does not take them: $(cat expected expected.err)"

seed -cp classes Late 30000000
{ grep -v '^fleetwarm: ' seeder.out && echo 'exit 0'; } >got
compare 'a seeder'

# shellcheck disable=SC2317
await_code() {
  waited=0
  until has_code || [ $((waited += 1)) -gt 400 ]; do sleep 0.1; done
}
instance Late.mix -cp classes Late 5
has_code || broken "the instance had no cached code: $(cat got.err)"
compare 'an instance'
finish
