#!/bin/sh
# Precompiled pages in WEB-INF/classes do not count if web.xml has a scratchdir for that folder, even in a comment, so two releases are one build.
# shellcheck disable=SC2317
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
    <load-on-startup>1</load-on-startup></servlet>$comment</web-app>" >t/webapps/ROOT/WEB-INF/web.xml
}
comment=''
two_releases "control: no scratchdir" deploy || broken "the control failed"
comment="<!-- <param-name>scratchdir</param-name><param-value>$work/t/webapps/ROOT/WEB-INF/classes</param-value> -->"
two_releases "a scratchdir in a comment" deploy
