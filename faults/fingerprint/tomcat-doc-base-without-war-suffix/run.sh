#!/bin/sh
# With <Context path="" docBase="shop"/> and webapps/shop.war, a restart of Tomcat is another build, so it stays cold.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/tomcat.sh"
application shop 1
"$bin/jar" cf t/webapps/shop.war -C shop .
cp t/conf/server.xml server.xml
roots='--code t/lib --code t/webapps/shop.war'

# twice DOC_BASE: a first start and a restart.
twice() {
  sed "s|</Host>|<Context path=\"\" docBase=\"$1\"/></Host>|" server.xml >t/conf/server.xml
  rm -rf t/webapps/shop t/webapps/ROOT t/work/*
  tomcat :
  first=$build
  tomcat :
  echo "== docBase=\"$1\""
  echo "expected: one fingerprint"
  echo "got:      $first at the first start, $build after a restart"
  [ "$first" = "$build" ]
}

twice shop.war || broken "the control failed"
twice shop || wrong=1
exit "$wrong"
