#!/bin/sh
# With --aot beside OpenTelemetry's agent, a class is loaded unseen, is shown with other bytes, or hides one of the boot path.
# The agent here has that one's name, and does what it does: it adds to the boot path, and asks findLoadedClass as it transforms.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
cat >OpenTelemetryAgent.java <<'END'
package io.opentelemetry.javaagent;

import java.lang.instrument.*;
import java.nio.file.*;
import java.security.ProtectionDomain;
import java.util.Arrays;
import java.util.jar.JarFile;

public class OpenTelemetryAgent implements ClassFileTransformer {
  static java.lang.reflect.Method find;

  public static void premain(String bootJar, Instrumentation instrumentation) throws Exception {
    instrumentation.appendToBootstrapClassLoaderSearch(new JarFile(bootJar));
    find = ClassLoader.class.getDeclaredMethod("findLoadedClass", String.class);
    find.setAccessible(true);
    instrumentation.addTransformer(new OpenTelemetryAgent());
  }

  public byte[] transform(ClassLoader loader, String name, Class<?> c, ProtectionDomain d, byte[] in) {
    if (name == null || name.contains("/")) return null;
    try {
      Object fees = loader == null ? null : find.invoke(loader, "Fees");
      System.out.println(name.concat(" ").concat(String.valueOf(Arrays.hashCode(in))).concat(" ").concat(String.valueOf(fees)));
      return name.equals("Tax") ? Files.readAllBytes(Path.of("woven/Tax.class")) : null;
    } catch (Exception e) {
      e.printStackTrace(System.out);
      return null;
    }
  }
}
END
# Only the JDK's classes come from such a cache. The JDK's own archive lacks this one.
used_cache() {
  grep -q 'java.util.zip.Adler32 source: shared objects file' loads.log || broken "the cache was not used: $(cat prepare.log got.err)"
}
cat >Main.java <<'END'
import java.nio.file.*;

public class Main {
  public static void main(String[] a) throws Exception {
    if (a.length > 0) Files.move(Path.of(a[0]), Path.of("fees.jar"), StandardCopyOption.REPLACE_EXISTING);
    Runnable print = () -> System.out.println("fee " + Fees.fee() + ", tax " + Tax.rate() + ", release " + Release.of());
    print.run();
    new java.util.zip.Adler32();
  }
}
END
version() {
  echo "public class $2 { public static int $3() { return $4; } }" >"$2.java"
  compile "$1" --release 17 "$2.java"
}
version main Tax rate 19
version woven Tax rate 7
version base Release of 8
version later Release of 17
compile main -cp v1:main:base Main.java
compile agent OpenTelemetryAgent.java
echo 'Premain-Class: io.opentelemetry.javaagent.OpenTelemetryAgent' >manifest
echo 'Implementation-Vendor: OpenTelemetry' >>manifest
"$bin/jar" cfm otel.jar manifest -C agent .
"$bin/jar" cf main.jar -C main .
"$bin/jar" cf boot.jar manifest
"$bin/jar" -c -f releases.jar -C base . --release 17 -C later .
cp -p fees1.jar fees.jar
set -- --add-opens=java.base/java.lang=ALL-UNNAMED -cp main.jar:fees.jar:releases.jar Main

prepare -javaagent:otel.jar=boot.jar "$@"
start 'the agent sees each class' -javaagent:otel.jar=boot.jar "$@"
grep -q 'tax 7' expected || broken "the agent changed nothing: $(cat expected expected.err)"
used_cache
# That agent changes lambdas in the JDK's code that makes them.
if grep 'Main..Lambda.* source: shared objects file' loads.log; then wrong=1; fi
start 'it puts a class of the service on the boot path' -javaagent:otel.jar=fees2.jar "$@"
JAVA_TOOL_OPTIONS=-javaagent:otel.jar=boot.jar
export JAVA_TOOL_OPTIONS
prepare "$@"
start 'it comes before ours' "$@"
used_cache
unset JAVA_TOOL_OPTIONS

# Plain java has opened the old jar by then, in its search for the agent.
prepare -javaagent:otel.jar=boot.jar "$@"
cp fees2.jar new.jar
plain -javaagent:otel.jar=boot.jar "$@" new.jar
cp -p fees1.jar fees.jar && cp fees2.jar new.jar
"$launcher" java --aot aot -- $jvm -Xlog:class+load:file=loads.log::filecount=0 -javaagent:otel.jar=boot.jar "$@" new.jar </dev/null >got 2>got.err
echo "exit $?" >>got
used_cache
compare 'main replaces a jar'
finish
