#!/bin/sh
# Two releases share a fingerprint if Tomcat finds them through a Host's appBase or a context's folder.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/tomcat.sh"

# two TITLE DEPLOY [ROOT]: DEPLOY puts the folder "shop" in its place, which is ROOT or else webapps.
two() {
  for v in 1 2; do
    rm -rf shop t/webapps/* t/apps t/work/*
    application shop $v
    $2
    tomcat : ${3:+--code "$3"}
    [ $v = 2 ] || before=$build old=$fee
  done
  [ "$old" != "$fee" ] || broken "both builds print $fee"
  echo "== $1"
  echo "expected: two fingerprints"
  echo "got:      $before ($old) and $build ($fee)"
  [ "$before" != "$build" ] && { [ -z "${3-}" ] || refuses "$3"; }
}

in_webapps() { "$bin/jar" cf t/webapps/shop.war -C shop .; }
two 'control: webapps/shop.war' in_webapps || broken "the control failed"

mkdir -p t/conf/Catalina/localhost
echo "<Context docBase=\"$work/shop\"/>" >t/conf/Catalina/localhost/shop.xml
two 'a context whose docBase is a folder' : shop || wrong=1
rm t/conf/Catalina/localhost/shop.xml

sed -i 's/appBase="webapps"/appBase="apps"/' t/conf/server.xml
in_apps() { mkdir t/apps && "$bin/jar" cf t/apps/shop.war -C shop .; }
two 'apps/shop.war, with appBase="apps"' in_apps t/apps || wrong=1
exit "$wrong"
