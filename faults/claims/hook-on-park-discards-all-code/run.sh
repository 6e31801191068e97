#!/bin/sh
# A profiler that binds Unsafe.park to a function of its own has all shared code discarded.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
gcc -shared -fPIC -I"$JAVA_HOME/include" -I"$JAVA_HOME/include/linux" -o profiler.so "$here/profiler.c" 2>gcc.log || broken "$(cat gcc.log)"
cat >Main.java <<'END'
import java.lang.management.ManagementFactory;
import java.util.List;
import javax.management.ObjectName;
public class Main {
  static native void profile();

  static int twice(int x) { return 2 * x; }

  /** Each line has the code's number, and whether it still takes calls. */
  static List<String> codeOfTwice() throws Exception {
    ObjectName commands = new ObjectName("com.sun.management:type=DiagnosticCommand");
    Object all = ManagementFactory.getPlatformMBeanServer().invoke(commands, "compilerCodelist", null, null);
    return all.toString().lines().filter(line -> line.contains(" 4 0 Main.twice(")).toList();
  }

  public static void main(String[] a) throws Exception {
    for (int i = Integer.parseInt(a[0]); i > 0; i--) twice(i);
    System.in.read();
    if (a.length == 1) return;
    System.load(new java.io.File("profiler.so").getAbsolutePath());
    List<String> before;
    do before = codeOfTwice(); while (before.isEmpty());
    profile();
    System.out.println("the code stays: " + before.equals(codeOfTwice()));
  }
}
END
compile classes Main.java
jvm="$jvm -Xlog:jni+resolve=off --enable-native-access=ALL-UNNAMED -cp classes"
seed Main 300000
printf '%s\n' 'the code stays: true' 'exit 0' >expected
warm Main.twice Main 20 profiled
compare "the profiler starts after the code has gone in"
finish
