#!/bin/sh
# Tomcat runs a folder webapps/shop that it has not unpacked itself, and the fingerprint has only shop.war.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/tomcat.sh"
application shop 1
"$bin/jar" cf t/webapps/shop.war -C shop .
tomcat :
packed=$build
rm -rf t/webapps/shop
cp -r shop t/webapps
tomcat :
[ "$fee $build" = "fee 1 $packed" ] || broken "the control failed: a true copy gives $fee and $build, not $packed"

application t/webapps/shop 2
tomcat :
[ "$fee" = 'fee 2' ] || broken "Tomcat does not run the folder"
echo "expected: two fingerprints"
echo "got:      $packed (fee 1) and $build ($fee)"
[ "$build" != "$packed" ]
