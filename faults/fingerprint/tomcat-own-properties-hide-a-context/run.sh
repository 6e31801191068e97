#!/bin/sh
# Two releases share a fingerprint if a context's docBase uses a property of conf/catalina.properties.
# shellcheck disable=SC2317,SC2016
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/tomcat.sh"
mkdir -p t/conf/Catalina/localhost
echo "shop.home=$work/shop" >>t/conf/catalina.properties
deploy() { application shop "$1"; }

echo "<Context docBase=\"$work/shop\"/>" >t/conf/Catalina/localhost/ROOT.xml
two_releases "control: the path is written out" deploy shop || broken "the control failed"
echo '<Context docBase="${shop.home}"/>' >t/conf/Catalina/localhost/ROOT.xml
two_releases 'docBase="${shop.home}"' deploy shop
