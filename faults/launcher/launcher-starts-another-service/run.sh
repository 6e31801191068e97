#!/bin/sh
# Through some way in, or some shell, a service gets another environment, arguments, properties or class path than from java.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
checkout=${launcher%/*}
[ -f "$checkout/pom.xml" ] || broken "this needs a checkout's launcher"
command -v busybox >/dev/null || broken "it needs busybox"
compile classes "$here/Self.java"
"$bin/jar" cfe self.jar Self -C classes .
mkdir small && busybox --install -s small
ln -s "$installed/bin/java" linked-java

# given COMMAND...: env itself must start it, as a shell in between would drop variables too.
given() {
  set -- $more "$@"
  set -- spring.profiles.active=prod db-password='it'\''s "$HOME" ${x} \ #' 1st=1 'with space=1' "$@"
  $through env -i "FLEETWARM_CACHE=$FLEETWARM_CACHE" "FLEETWARM_KEY_FILE=$FLEETWARM_KEY_FILE" "JAVA_HOME=$JAVA_HOME" "PATH=$path" \
    empty= 'quotes=it'\''s "$HOME" ${x} \ #' \
    "lines=$(printf 'a\n\nb\r\t\001\002\003\177\201\377\303')" 'glob=*' \
    version=mine home=mine java=mine self=mine given=mine exported=mine entry=mine count=mine FLEETWARM_1=mine \
    PWD=/nowhere OLDPWD=/gone IFS=: LC_ALL=C.UTF-8 "$@" -jar self.jar '' 'two words' '*' @file -version
}

# try TITLE COMMAND...
try() {
  title=$1
  shift
  given "$bin/java" $jvm >expected 2>&1 || broken "$(cat expected)"
  rm -f agent.log
  given "$@" $jvm -Xlog:class+load:file=agent.log >got 2>got.err
  grep -q fleetwarm.hotspot.instance.Instance agent.log || echo "no agent: $(cat got.err)" >>got
  echo "== $title" >>report
  diff expected got >>report || wrong=1
}

path=$installed/bin:$bin through='' more='PPID=7 SHLVL=9 _=mine PS1=mine'
for home in "$installed" "$checkout"; do
  try "$home/fleetwarm java" "$home/fleetwarm" java --
  try "$home/bin/java" "$home/bin/java"
done
for shell in /bin/dash '/bin/bash --posix'; do
  try "fleetwarm java, under $shell" $shell "$launcher" java --
  try "bin/java, under $shell" $shell "$checkout/bin/java"
done
try LD_PRELOAD "LD_PRELOAD=$installed/lib/libfleetwarm.so" "$bin/java"
try 'java on PATH' java
try 'a link to bin/java' ./linked-java
more=$(seq -f 'SERVICE_%g_PORT=tcp://service.example:8080' 3000)
try '3,000 variables more' java

path=$work/small more=''
try 'BusyBox and its tools' "$work/small/sh" "$launcher" java --

unshare -rm true || broken "no namespaces"
more='SHLVL=9 PS1=mine'
through="$(command -v unshare) -rm $(command -v sh) $work/hide-env"
echo 'mount --bind "$1" /usr/bin/env && shift && exec "$@"' >hide-env
through="$through $(command -v busybox) $(command -v busybox)"
try "BusyBox alone" "$work/small/sh" "$launcher" java --
finish
