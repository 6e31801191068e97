#!/bin/sh
# Two builds share a fingerprint if they differ in a source's sibling package, an archive in an .ear, or a linked module named java.*.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/builds.sh"
cat >Host.java <<'END'
import java.net.*;
import java.nio.file.*;

public class Host {
  public static void main(String[] a) throws Exception {
    Path inner = Files.createTempFile(Path.of(".."), "inner", ".jar");
    try (var ear = new java.util.zip.ZipFile("app.ear")) {
      Files.write(inner, ear.getInputStream(ear.getEntry(a[0])).readAllBytes());
    }
    var loader = new URLClassLoader(new URL[] {inner.toUri().toURL()});
    System.out.println("fee " + loader.loadClass("Pricing").getMethod("fee").invoke(null));
  }
}
END
compile host Host.java
for v in 1 2; do write_service classes$v $v; done

# in_ear SUFFIX
in_ear() {
  for v in 1 2; do
    mkdir -p v$v
    "$bin/jar" cf "inner.$1" -C classes$v .
    "$bin/jar" cf v$v/app.ear "inner.$1"
  done
  two_builds "a .$1 in an .ear" v1 v2 --code app.ear -- $jvm -cp ../host Host "inner.$1"
}
in_ear jar || broken "the control failed"
in_ear rar || wrong=1
in_ear sar || wrong=1

# in_package NAME
in_package() {
  for v in 1 2; do
    rm -rf v$v/src && mkdir -p v$v/src/a "v$v/src/$1"
    echo "package a; public class Main { public static void main(String[] s) { System.out.println(\"fee \" + $1.Fees.fee()); } }" >v$v/src/a/Main.java
    echo "package $1; public class Fees { public static int fee() { return $v; } }" >"v$v/src/$1/Fees.java"
  done
  needs_code src "a source in the package $1" v1 v2 -- $jvm src/a/Main.java
}
in_package a || broken "the control failed"
in_package b || wrong=1

mkdir -p module/shop
echo 'module java.money {}' >module/module-info.java
for v in 1 2; do
  echo "package shop; public class Main { public static void main(String[] s) { System.out.println(\"fee $v\"); } }" >module/shop/Main.java
  compile v$v/mods/java.money module/module-info.java module/shop/Main.java
  "$bin/jlink" -p v$v/mods --add-modules java.money,java.instrument --output v$v/image >jlink.log 2>&1 ||
    broken "$(cat jlink.log)"
done
JAVA_HOME=image
two_builds 'a linked module named java.money' v1 v2 -- $jvm -m java.money/shop.Main || wrong=1
exit "$wrong"
