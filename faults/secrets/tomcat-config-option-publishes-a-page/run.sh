#!/bin/sh
# With catalina.config set, a work folder that a property of catalina.properties names counts if it is mounted: a restart is another build, and a seeder publishes a page's literals.
# shellcheck disable=SC2317,SC2016
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
. "$here/../../lib/launcher/tomcat.sh"
"$launcher" keygen --reader reader.key >/dev/null 2>&1 || broken "no reader's key"
application t/webapps/ROOT 1
mkdir t/webapps/ROOT/META-INF mounted
cp t/conf/server.xml server.xml
jvm="$jvm -XX:CompileCommand=dontinline,*pay_jsp::allowed"

load() { python3 "$here/../jsp-literals-are-published/load.py" "$http" || broken "no answers: $(tail -3 tomcat.log)"; }
visit() {
  await_cache "$service"
  python3 -c 'import sys, http.client as h; c = h.HTTPConnection("127.0.0.1", int(sys.argv[1])); c.request("GET", "/pay.jsp?keys=a"); sys.exit(c.getresponse().status != 200)' \
    "$http" || broken "no answer: $(tail -3 tomcat.log)"
}

# A busy JVM drops a method from C2's queue if calls stop, so the load goes on until the page is compiled.
seed_page() {
  tries=0
  until "$launcher" explain --pid "$service" pay_jsp.allowed 2>&1 | grep -q '^  is ' || [ $((tries += 1)) -gt 60 ]; do load; done
  until "$launcher" inspect --key-file reader.key --name "$name" org.apache. 2>&1 | grep -q -e '^routine' -e 'routines match' ||
    [ $((tries += 1)) -gt 60 ]; do load; done
}

# restart NAME MOUNTED HOST_ATTRIBUTE CONTEXT_ATTRIBUTE COMMAND OPTION...: Tomcat compiles a page that an entry point has filled in, and runs again.
restart() {
  name=$1 roots="--code $2 --not-code pages"
  rm -rf t/work/* pages mounted/*
  sed "s|<Host |<Host $3 |" server.xml >t/conf/server.xml
  echo "<Context $4><Resources><PostResources className=\"org.apache.catalina.webresources.DirResourceSet\"
    base=\"$2\" webAppMount=\"/WEB-INF/classes\"/></Resources></Context>" >t/webapps/ROOT/META-INF/context.xml
  cat >t/webapps/ROOT/pay.jsp <<END
<%@ page session="false" %><%! static boolean allowed(String given) { return "made-up-key-$name".equals(given); } %>
<% int n = 0; for (String key : request.getParameter("keys").split(",")) if (allowed(key)) n++; %><%= n %>
END
  shift 4
  tomcat visit
  first=$build
  tomcat "$@"
  if [ "$first" = "$build" ]; then echo "one build"; else echo "two builds, $first and $build"; fi >got
}

echo "one build" >expected
echo "pages.dir=$work/pages" >>t/conf/catalina.properties
restart control "$work" 'workDir="${pages.dir}"' '' :
cmp -s expected got || broken "the control shows $(cat got)"
compare "control: no catalina.config"

jvm="$jvm -Dcatalina.config=file:$work/t/conf/catalina.properties"
restart Zq8Xw "$work" 'workDir="${pages.dir}"' '' seed_page --seed --name Zq8Xw
[ -d pages/ROOT/org/apache/jsp ] || broken "the host's pages lie elsewhere"
[ "$tries" -le 60 ] || broken "C2 did not compile the page, or none of Tomcat's code was saved"
"$launcher" inspect --key-file reader.key --name "$name" pay_jsp.allowed 2>&1 | grep -o "made-up-key-$name" | sort -u | sed 's/^/a reader sees /' >>got
compare "catalina.config names conf/catalina.properties"
finish
