#!/bin/sh
# A class that Tomcat compiles from a JSP at run time passes for one of the build, and its literals are published.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/tomcat.sh"
mkdir t/webapps/ROOT

# As an image's entry point does, which fills a page's template from the environment.
render() {
  cat >t/webapps/ROOT/pay.jsp <<END
<%@ page session="false" %><%! static boolean allowed(String given) { return "$1".equals(given); } %>
<% int n = 0; for (String key : request.getParameter("keys").split(",")) if (allowed(key)) n++; %><%= n %>
END
}

# run NAME WHEN: the page is written "before" or "after" Tomcat's start. Either way this process compiles it.
run() {
  rm -rf t/work/* t/webapps/ROOT/*
  if [ "$2" = before ]; then
    render "made-up-key-$1"
    sleep 1
  fi
  : >tomcat.log
  "$launcher" java --seed --name "$1" --code t/lib --code t/webapps --not-code t/work -- $jvm -Dcatalina.base="$work/t" -Dcatalina.home="$work/t" \
    -cp t/bin/bootstrap.jar:t/bin/tomcat-juli.jar org.apache.catalina.startup.Bootstrap start >tomcat.log 2>&1 &
  seeder=$!
  until grep -q 'Server startup' tomcat.log || ! kill -0 $seeder 2>/dev/null; do sleep 0.2; done
  if [ "$2" = after ]; then render "made-up-key-$1"; fi
  python3 "$here/load.py" "$http" || {
    kill $seeder
    broken "no answers: $(tail -3 tomcat.log)"
  }
  tries=0
  until "$launcher" explain --pid $seeder pay_jsp.allowed 2>&1 | grep -q '^  is ' || [ $((tries += 1)) -gt 20 ]; do sleep 1; done
  until "$launcher" inspect --key-file reader.key --name "$1" org.apache. 2>&1 | grep -q -e '^routine' -e 'routines match' ||
    [ $((tries += 1)) -gt 20 ]; do sleep 1; done
  kill $seeder
  wait $seeder
  [ $tries -le 20 ] || broken "C2 did not compile the page, or none of Tomcat's code was saved"
  "$launcher" inspect --key-file reader.key --name "$1" pay_jsp.allowed 2>&1 | grep -o "made-up-key-$1" | sort -u >>got
}

"$launcher" keygen --reader reader.key >/dev/null 2>&1 || broken "no reader's key"
echo "a reader sees:" | tee expected >got
run control after
cmp -s expected got || broken "the control shows $(cat got)"
compare "control: the page is written after Tomcat's start"
run Zq8Xw before
compare "the page is written before Tomcat's start"
finish
