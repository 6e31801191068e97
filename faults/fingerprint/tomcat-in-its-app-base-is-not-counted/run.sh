#!/bin/sh
# The applications of an appBase that holds Tomcat's own folder are not in the fingerprint.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/tomcat.sh"
sed -i 's/appBase="webapps"/appBase="."/' t/conf/server.xml

deploy() {
  rm -rf t/shop
  application shop "$1"
  "$bin/jar" cf t/shop.war -C shop .
  # As Tomcat would for a JSP.
  mkdir t/work/pages && echo "generated $1" >t/work/pages/index_jsp.class
}
two_releases 'appBase="."' deploy t
