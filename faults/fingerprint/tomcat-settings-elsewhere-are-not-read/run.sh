#!/bin/sh
# Two releases share a fingerprint if Tomcat finds their context through a Host's xmlBase, or a file that server.xml includes.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/tomcat.sh"
deploy() { application shop "$1"; }
cp t/conf/server.xml server.xml
mkdir -p t/conf/Catalina/localhost contexts

echo "<Context docBase=\"$work/shop\"/>" >t/conf/Catalina/localhost/ROOT.xml
two_releases "control: conf/Catalina/localhost" deploy shop || broken "the control failed"

mv t/conf/Catalina/localhost/ROOT.xml contexts
sed "s|<Host |&xmlBase=\"$work/contexts\" |" server.xml >t/conf/server.xml
two_releases "xmlBase" deploy shop || wrong=1

echo "<Context path=\"\" docBase=\"$work/shop\"/>" >t/conf/shop.xml
sed 's|^<Server |<!DOCTYPE Server [<!ENTITY shop SYSTEM "shop.xml">]>&|; s|</Host>|\&shop;&|' server.xml >t/conf/server.xml
two_releases "an entity in server.xml" deploy shop || wrong=1
exit "$wrong"
