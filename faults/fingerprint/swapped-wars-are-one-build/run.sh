#!/bin/sh
# Two releases share a fingerprint if two web archives have each other's names.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/tomcat.sh"
deploy() {
  application shop "$1"
  "$bin/jar" cf t/webapps/a.war -C shop .
  application shop $((3 - $1))
  "$bin/jar" cf t/webapps/b.war -C shop .
}
for release in 1 2; do
  rm -rf t/webapps/*
  deploy $release
  tomcat :
  first=${second-} second=$build
done
tomcat :
echo "expected: two fingerprints, and the second again once it is unpacked"
echo "got:      $first $second $build"
[ "$first" != "$second" ] && [ "$second" = "$build" ]
