#!/bin/sh
# Precompiled pages in WEB-INF/classes do not count if a scratchdir that is in force names that folder, so two releases are one build.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/tomcat.sh"
# As jspc leaves it: a class of org.apache.jsp among the application's, which web.xml names.
deploy() {
  cat >index_jsp.java <<END
package org.apache.jsp;
public class index_jsp extends jakarta.servlet.http.HttpServlet {
  public void init() { System.out.println("fee $1"); }
}
END
  compile t/webapps/ROOT/WEB-INF/classes -cp t/lib/servlet-api.jar index_jsp.java
  echo "<web-app><servlet><servlet-name>index</servlet-name><servlet-class>org.apache.jsp.index_jsp</servlet-class>
    <load-on-startup>1</load-on-startup></servlet>
    <servlet><servlet-name>jsp</servlet-name><servlet-class>org.apache.jasper.servlet.JspServlet</servlet-class>
    <init-param><param-name>scratchdir</param-name><param-value>$scratch</param-value></init-param>
    <load-on-startup>2</load-on-startup></servlet></web-app>" >t/webapps/ROOT/WEB-INF/web.xml
}

# both TITLE SCRATCHDIR
both() {
  scratch=$2 builds=''
  for release in 1 2; do
    deploy $release
    tomcat :
    [ "$fee" = "fee $release" ] || broken "release $release prints $fee"
    builds="$builds $build"
  done
  printf '== %s\nexpected: two fingerprints\ngot:     %s\n' "$1" "$builds"
  set -- $builds
  [ "$1" != "$2" ]
}
mkdir scratch
both "control: a scratchdir elsewhere" "$work/scratch" || broken "the control failed"
both "the scratchdir is WEB-INF/classes" "$work/t/webapps/ROOT/WEB-INF/classes"
