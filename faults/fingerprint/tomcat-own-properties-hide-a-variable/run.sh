#!/bin/sh
# Two releases share a fingerprint if a variable names a context's docBase, and conf/catalina.properties has a default for it.
# shellcheck disable=SC2317,SC2016
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/tomcat.sh"
mkdir -p t/conf/Catalina/localhost
echo '<Context docBase="${SHOP_HOME}"/>' >t/conf/Catalina/localhost/ROOT.xml
echo org.apache.tomcat.util.digester.PROPERTY_SOURCE=org.apache.tomcat.util.digester.EnvironmentPropertySource >>t/conf/catalina.properties
export SHOP_HOME="$work/shop"
deploy() { application shop "$1"; }

two_releases "control: the variable alone" deploy shop || broken "the control failed"
cp t/conf/catalina.properties live.properties
echo "SHOP_HOME=$work/default" >>t/conf/catalina.properties
two_releases "the variable overrides a default in catalina.properties" deploy shop || wrong=1
unset SHOP_HOME
jvm="$jvm -Dcatalina.config=file:$work/live.properties -DSHOP_HOME=$work/shop"
two_releases "-D names it, and catalina.config takes the place of that file" deploy shop || wrong=1
exit "$wrong"
