#!/bin/sh
# Classes that a Tomcat context names in <Resources> are not in the fingerprint, so two builds have one.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/tomcat.sh"
mkdir -p t/conf/Catalina/localhost empty

# two TITLE CONTEXT: the folder "shop" holds one build, and then another.
two() {
  echo "$2" >t/conf/Catalina/localhost/shop.xml
  application shop 1
  tomcat : --code shop
  first=$build before=$fee
  application shop 2
  tomcat : --code shop
  echo "== $1"
  echo "expected: two fingerprints"
  echo "got:      $first ($before) and $build ($fee)"
  [ "$first" != "$build" ] && refuses shop
}

two 'control: docBase names them' "<Context docBase=\"$work/shop\"/>" || broken "the control failed"
two 'PostResources names them' "<Context docBase=\"$work/empty\"><Resources>
  <PostResources className=\"org.apache.catalina.webresources.DirResourceSet\"
    base=\"$work/shop/WEB-INF/classes\" webAppMount=\"/WEB-INF/classes\"/></Resources></Context>" || wrong=1
exit "$wrong"
