#!/bin/sh
# With each of these, plain java runs the service. No cached code is needed.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Hello.java"
"$bin/jar" cfe app.jar Hello -C classes .
"$bin/java" $jvm -XX:AOTCacheOutput=app.aot -jar app.jar >/dev/null 2>&1
"$bin/java" $jvm -XX:ArchiveClassesAtExit=app.jsa -jar app.jar >/dev/null 2>&1

try() {
  plain "$@" -jar app.jar
  rm -f new.jsa
  instance - "$@" -jar app.jar
  rm -f new.jsa
  {
    sed '$d' got | head -2
    tail -1 got
  } >short && mv short got
  compare "${JAVA_TOOL_OPTIONS:+JAVA_TOOL_OPTIONS=$JAVA_TOOL_OPTIONS and }$*"
}

try -XX:AOTCache=app.aot
try -XX:AOTMode=on -XX:AOTCache=app.aot
try -XX:SharedArchiveFile=app.jsa
try -Xlog:disable -XX:+AutoCreateSharedArchive -XX:SharedArchiveFile=new.jsa
try -Xlog:disable -XX:ArchiveClassesAtExit=new.jsa
try -Xlog:disable '-Djava.system.class.loader=Hello$Loader'
export JAVA_TOOL_OPTIONS=-XX:+UnlockExperimentalVMOptions
try -XX:G1NewSizePercent=30
finish
