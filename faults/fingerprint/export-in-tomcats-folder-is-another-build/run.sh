#!/bin/sh
# A zip of data in the folder that Tomcat has unpacked makes each restart another build, which gets no code.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/tomcat.sh"
roots=''

application shop 1
"$bin/jar" cf t/webapps/shop.war -C shop .
sleep 1
tomcat :
packed=$build

# As an application does that keeps its exports or uploads below getRealPath("/").
mkdir t/webapps/shop/exports
echo 'order,1' >t/webapps/shop/exports/orders.csv
sleep 1
tomcat :
[ "$build" = "$packed" ] || broken "the control, a restart with orders.csv, is another build"

"$bin/jar" cfM t/webapps/shop/exports/orders.zip -C t/webapps/shop/exports orders.csv
sleep 1
tomcat :
echo "== a restart with exports/orders.zip, which holds only orders.csv"
echo "expected: $packed"
echo "got:      $build"
[ "$build" = "$packed" ] || wrong=1
exit "$wrong"
