#!/bin/sh
# Classes that a web archive's META-INF/context.xml adds are not in the fingerprint, so two builds have one.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/tomcat.sh"
mkdir -p war/META-INF war/WEB-INF
echo "<Context><Resources><PostResources className=\"org.apache.catalina.webresources.DirResourceSet\"
  base=\"$work/shop/WEB-INF/classes\" webAppMount=\"/WEB-INF/classes\"/></Resources></Context>" >war/META-INF/context.xml
sed -i 's/unpackWARs=/copyXML="true" &/' t/conf/server.xml

deploy() {
  rm -rf t/conf/Catalina
  application shop "$1"
  "$bin/jar" cf t/webapps/shop.war -C war .
}
two_releases 'META-INF/context.xml, which Tomcat copies to conf' deploy shop
