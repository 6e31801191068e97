#!/bin/sh
# If the path of a context in server.xml has a property or ends in a slash, a restart of Tomcat is another build, so it stays cold.
# shellcheck disable=SC2016
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/tomcat.sh"
cp t/conf/server.xml server.xml
application shop 1
"$bin/jar" cf shop.war -C shop .
roots='--code t/lib --code shop.war' jvm="$jvm -Dshop.path=/shop"

# restart PATH
restart() {
  rm -rf t/webapps/* t/work/*
  sed "s|</Host>|<Context path=\"$1\" docBase=\"$work/shop.war\"/>&|" server.xml >t/conf/server.xml
  tomcat :
  first=$build
  tomcat :
  if [ "$first" = "$build" ]; then echo "one build"; else echo "two builds, $first and $build"; fi >got
  compare "path=\"$1\""
}
echo "one build" >expected
restart /shop
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"
restart '${shop.path}'
restart /shop/
finish
