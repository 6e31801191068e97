#!/bin/sh
# An instance leaks eight bytes of HotSpot's memory for each method of a plugin that has had shared code.
. "$(dirname "$0")/../../lib/common.sh"
export FLEETWARM_OPTIONS='--plugin-path plugin'
{
  echo 'public class Rules implements java.util.function.IntUnaryOperator {'
  seq 200 | sed 's/.*/static int f&(int x) { return x % 3 == 0 ? x * & : x + 1; }/'
  echo "public int applyAsInt(int x) { return $(seq 200 | sed 's/.*/f&(x) +/') 0; } }"
} >Rules.java
cat >Host.java <<'END'
import java.net.*;
public class Host {
  static void deploy(int calls, int pauseMs) throws Exception {
    try (var loader = new URLClassLoader(new URL[] {new java.io.File("plugin").toURI().toURL()})) {
      var rules = (java.util.function.IntUnaryOperator) loader.loadClass("Rules").getConstructor().newInstance();
      for (int burst = 0; burst < 3; burst++, Thread.sleep(pauseMs)) {
        for (int i = 0; i < calls; i++) rules.applyAsInt(i);
      }
    }
  }

  static int internalKb() throws Exception {
    Process tool = new ProcessBuilder(System.getProperty("java.home") + "/bin/jcmd", "" + ProcessHandle.current().pid(), "VM.native_memory").start();
    return Integer.parseInt(new String(tool.getInputStream().readAllBytes()).replaceAll("(?s).* Internal .reserved=([0-9]+).*", "$1"));
  }

  public static void main(String[] a) throws Exception {
    deploy(Integer.parseInt(a[0]), 1000);
    int before = internalKb();
    for (int i = Integer.parseInt(a[1]); i > 0; i--, deploy(20, 60)) System.gc();
    System.out.println("it grew by over 50 kB: " + (internalKb() - before > 50));
  }
}
END
compile plugin Rules.java
compile classes Host.java
jvm="$jvm -XX:NativeMemoryTracking=summary -XX:CompileCommand=quiet -XX:CompileCommand=dontinline,Rules::f* -cp classes"
seed Host 30000 0
plain Host 20 80
instance Rules.f1 Host 20 80
compare "80 redeploys"
finish
