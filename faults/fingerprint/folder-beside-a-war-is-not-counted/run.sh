#!/bin/sh
# Classes in webapps/shop are not in the fingerprint if shop.war lies beside it, though Tomcat runs them.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/tomcat.sh"

# two TITLE: one class in the folder is replaced between two starts.
two() {
  tomcat :
  before=$build old=$fee
  application t/webapps/shop 2
  tomcat :
  [ "$old" != "$fee" ] || broken "both builds print $fee"
  echo "== $1"
  echo "expected: two fingerprints"
  echo "got:      $before ($old) and $build ($fee)"
  [ "$before" != "$build" ]
}

application t/webapps/shop 1
two 'control: the folder alone' || broken "the control failed"
rm -rf t/webapps/shop
application shop 1
"$bin/jar" cf t/webapps/shop.war -C shop .
tomcat :
packed=$build
two 'the folder that Tomcat has unpacked from shop.war' || wrong=1
echo "expected: unpacking alone leaves it at $packed"
[ "$before" = "$packed" ] || wrong=1
exit "$wrong"
