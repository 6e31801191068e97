#!/bin/sh
# If a context mounts Tomcat's own folder for its settings, the classes of JSPs count: a restart is another build, and a seeder publishes a page's literals.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/tomcat.sh"
"$launcher" keygen --reader reader.key >/dev/null 2>&1 || broken "no reader's key"
roots='--code t --not-code t/work'
application t/webapps/ROOT 1
mkdir t/webapps/ROOT/META-INF

load() { python3 "$here/../../secrets/jsp-literals-are-published/load.py" "$http" || broken "no answers: $(tail -3 tomcat.log)"; }
visit() {
  await_cache "$service"
  load
}
seed_page() {
  load
  tries=0
  until "$launcher" explain --pid "$service" pay_jsp.allowed 2>&1 | grep -q '^  is ' || [ $((tries += 1)) -gt 20 ]; do sleep 1; done
  until "$launcher" inspect --key-file reader.key --name "$name" org.apache. 2>&1 | grep -q -e '^routine' -e 'routines match' ||
    [ $((tries += 1)) -gt 20 ]; do sleep 1; done
}

# restart NAME FOLDER: Tomcat compiles a page that an entry point has filled in, and then runs again as a seeder.
restart() {
  name=$1
  rm -rf t/work/*
  echo "<Context><Resources><PostResources className=\"org.apache.catalina.webresources.DirResourceSet\"
    base=\"$2\" webAppMount=\"/WEB-INF/classes\"/></Resources></Context>" >t/webapps/ROOT/META-INF/context.xml
  cat >t/webapps/ROOT/pay.jsp <<END
<%@ page session="false" %><%! static boolean allowed(String given) { return "made-up-key-$name".equals(given); } %>
<% int n = 0; for (String key : request.getParameter("keys").split(",")) if (allowed(key)) n++; %><%= n %>
END
  tomcat visit --name "$name"
  first=$build
  tomcat seed_page --seed --name "$name"
  [ "$tries" -le 20 ] || broken "C2 did not compile the page, or none of Tomcat's code was saved"
  {
    if [ "$first" = "$build" ]; then echo "one build"; else echo "two builds, $first and $build"; fi
    "$launcher" inspect --key-file reader.key --name "$name" pay_jsp.allowed 2>&1 | grep -o "made-up-key-$name" | sort -u | sed 's/^/a reader sees /'
  } >got
}

echo "one build" >expected
# shellcheck disable=SC2016
base='${catalina.base}'
restart control "$base/conf"
cmp -s expected got || broken "the control shows $(cat got)"
compare "control: it mounts conf"
restart Zq8Xw "$base"
compare "it mounts the folder above conf"
finish
