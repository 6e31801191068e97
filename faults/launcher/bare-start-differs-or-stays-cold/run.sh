#!/bin/sh
# A service with -m or with an archive of classes gains a module, loses a property for jars that main sets, or gets no shared code.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
mkdir shop
echo 'module shop { requires java.management; }' >module-info.java
cat >shop/Main.java <<'END'
package shop;

public class Main {
  static int mix(int x) { return x * 31 + 7; }

  public static void main(String[] a) throws Exception {
    System.setProperty("jdk.util.jar.version", "11");
    System.out.println("version of jars: " + java.util.jar.JarFile.runtimeVersion().feature());
    long sum = 0;
    // Shared code is installed only for a method that is in use.
    for (int i = 0; i < 20; i++) sum += mix(i);
    System.in.readAllBytes();
    for (int i = 0; i < 30_000_000; i++) sum += mix(i);
    System.out.println(sum + " " + ModuleLayer.boot().findModule("java.instrument"));
    for (String option : java.lang.management.ManagementFactory.getRuntimeMXBean().getInputArguments()) {
      if (!option.startsWith("-Xlog")) System.out.println(option);
    }
  }
}
END
compile mods module-info.java shop/Main.java
compile classes shop/Main.java
"$bin/java" $jvm -Xshare:dump -XX:SharedArchiveFile=own.jsa >dump.log 2>&1 || broken "$(cat dump.log)"

try() {
  plain "$@"
  warm shop.Main.mix "$@"
  compare "$*"
}

set -- -p mods -m shop/shop.Main
seed "$@"
try "$@"
quiet='-Xlog:cds*=off,aot*=off'
! is_jdk_21 || quiet=${quiet%,*}
try "$quiet" -Xshare:on -XX:SharedArchiveFile=own.jsa "$@"
set -- -Xshare:on -XX:SharedArchiveFile=own.jsa -cp classes shop.Main
seed "$@"
try "$@"
set -- -agentlib:jdwp=transport=dt_socket,server=y,suspend=n,quiet=y,address=127.0.0.1:0 -p mods -m shop/shop.Main
plain "$@"
instance - "$@"
compare 'beside a native agent'
finish
