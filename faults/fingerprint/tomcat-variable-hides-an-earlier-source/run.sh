#!/bin/sh
# Two releases share a fingerprint if Tomcat is told to ask system properties before variables, and both name a context's docBase.
# shellcheck disable=SC2317,SC2016
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/tomcat.sh"
mkdir -p t/conf/Catalina/localhost
echo '<Context docBase="${SHOP_HOME}"/>' >t/conf/Catalina/localhost/ROOT.xml
digester=org.apache.tomcat.util.digester
echo "$digester.PROPERTY_SOURCE=$digester.SystemPropertySource,$digester.EnvironmentPropertySource" >>t/conf/catalina.properties
jvm="$jvm -DSHOP_HOME=$work/shop"
deploy() { application shop "$1"; }

two_releases "control: the property alone" deploy shop || broken "the control failed"
export SHOP_HOME="$work/default"
two_releases "-D overrides a variable" deploy shop
