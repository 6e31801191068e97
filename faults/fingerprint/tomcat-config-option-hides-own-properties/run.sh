#!/bin/sh
# Two releases share a fingerprint if catalina.config is set, and Tomcat still takes a context's docBase from conf/catalina.properties.
# shellcheck disable=SC2317,SC2016
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/tomcat.sh"
mkdir -p t/conf/Catalina/localhost
echo "shop.home=$work/shop" >>t/conf/catalina.properties
echo '<Context docBase="${shop.home}"/>' >t/conf/Catalina/localhost/ROOT.xml
deploy() { application shop "$1"; }
usual=$jvm

two_releases "control: no catalina.config" deploy shop || broken "the control failed"
jvm="$usual -Dcatalina.config=file:$work/t/conf/catalina.properties"
two_releases "catalina.config names that very file" deploy shop || wrong=1
jvm="$usual -Dcatalina.config=file:$work/absent.properties"
two_releases "it names an absent file, so Tomcat falls back" deploy shop || wrong=1
cp t/conf/catalina.properties t/conf/live.properties
jvm="$usual -Dcatalina.config=file:$work/t/conf/live.properties"
two_releases "it names a copy" deploy shop || wrong=1
exit "$wrong"
