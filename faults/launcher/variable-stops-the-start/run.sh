#!/bin/sh
# Through the variable that the manual gives for an unchanged command, a service that starts under plain java does not.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/../jvm-options-that-stop-the-start/Hello.java"
"$bin/jar" cfe app.jar Hello -C classes .
home=${launcher%/*}
[ -d "$home/lib" ] || home=$home/target/fleetwarm

try() {
  plain "$@" -jar app.jar
  LD_PRELOAD=$home/lib/libfleetwarm.so FLEETWARM_OPTIONS='--name v42 --stats stats.json' \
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
[ -s stats.json ] || { echo "the variable started no agent: $(cat got.err)" >>report && wrong=1; }
try -Xlog:disable -XX:ArchiveClassesAtExit=new.jsa
try -Xlog:disable '-Djava.system.class.loader=Hello$Loader'
finish
