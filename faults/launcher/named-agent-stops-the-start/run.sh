#!/bin/sh
# If the agent is named in JDK_JAVA_OPTIONS, a service that starts under plain java does not.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/../jvm-options-that-stop-the-start/Hello.java"
"$bin/jar" cfe app.jar Hello -C classes .
home=${launcher%/*}
[ -d "$home/lib" ] || home=$home/target/fleetwarm

try() {
  plain "$@" -jar app.jar
  JDK_JAVA_OPTIONS="@$home/conf/java.options -agentlib:instrument=$home/lib/hotspot/agent.jar=--name=v42" \
    timeout 60 "$bin/java" $jvm "$@" -jar app.jar </dev/null >all 2>got.err
  status=$?
  {
    head -2 all
    echo "exit $status"
  } >got
  compare "$*"
}

try -Dnothing=special
[ "$wrong" = 0 ] || broken "it differs with no special option"
try -Xlog:disable -XX:ArchiveClassesAtExit=new.jsa
try -Xlog:disable '-Djava.system.class.loader=Hello$Loader'
finish
