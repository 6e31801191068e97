#!/bin/sh
# A WAR outside webapps, which Tomcat unpacks there, gives one build several fingerprints, so instances stay cold.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/tomcat.sh"

# shellcheck disable=SC2317
start_node() {
  : >node.log
  "$launcher" cluster --nodes 1 --port "$port" --data "data$try" >node.log 2>&1 &
  node=$!
}

# three TITLE OPTION...: a first start, a restart, and a first start while the cache is away.
three() {
  title=$1
  shift
  rm -rf t/webapps/shop t/work/*
  tomcat : "$@"
  first=$build
  tomcat : "$@"
  again=$build
  rm -rf t/webapps/shop t/work/*
  kill "$node" && wait "$node" 2>/dev/null
  node=''
  tomcat start_node "$@"
  echo "== $title"
  echo "expected: one fingerprint"
  echo "got:      $first at the first start, $again after a restart, $build if the cache answers late"
  [ "$first" = "$again" ] && [ "$first" = "$build" ]
}

application shop 1
"$bin/jar" cf t/webapps/shop.war -C shop .
three 'control: the WAR lies in webapps' || broken "the control failed"
mv t/webapps/shop.war .
mkdir -p t/conf/Catalina/localhost
echo "<Context docBase=\"$work/shop.war\"/>" >t/conf/Catalina/localhost/shop.xml
roots='--code t/lib'
three 'a context file names the WAR, and so does --code' --code shop.war || wrong=1
exit "$wrong"
