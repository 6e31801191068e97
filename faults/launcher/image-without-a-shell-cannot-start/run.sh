#!/bin/sh
# In an image with no shell and no other tool, a service does not start, or starts without the agent.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
unshare -rm true || broken "no namespaces"
cp /usr/bin/env env
mkdir empty

# bare TITLE ENV_ARGUMENT...
bare() {
  title=$1
  shift
  # shellcheck disable=SC2016
  try "$title" unshare -rm sh -c 'mount --bind empty /usr/bin && [ ! -e /bin/sh ] && exec ./env "$@"' sh "$@"
}

# Likewise, and the agent must get an option that only quotes can hold.
with_agent() {
  title=$1
  shift
  rm -f 'a; 5%.json'
  bare "$title" "FLEETWARM_OPTIONS=--cohort it's --stats='a; 5%.json'" "$@" $jvm -Xlog:class+load:file=loads.log::filecount=0 -jar app.jar
  [ -s 'a; 5%.json' ] || { echo "no agent ran: $(cat got.err)" >>report && wrong=1; }
}

bare 'control: plain java' "$bin/java" $jvm -jar app.jar
end_of_control
with_agent 'fleetwarm java' "$installed/fleetwarm" java --
with_agent 'java on PATH' PATH="$installed/bin:$bin" java
with_agent LD_PRELOAD LD_PRELOAD="$installed/lib/libfleetwarm.so" "$bin/java"

"$bin/java" $jvm -XX:AOTCacheOutput=app.aot -jar app.jar >prepare.log 2>&1
with_agent 'an AOT cache' "$installed/fleetwarm" java -- -XX:AOTCache=app.aot
grep -qs 'Hello source: shared objects file' loads.log || { cat prepare.log got.err >>report && wrong=1; }
finish
