#!/bin/sh
# The agent's start asks a service's own system class loader for an internal class of the JDK, and fails if that loader hides it.
# shellcheck disable=SC2016
. "$(dirname "$0")/../../lib/common.sh"
cat >Main.java <<'END'
public class Main {
  public static class Loader extends ClassLoader {
    public Loader(ClassLoader parent) { super(parent); }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
      System.out.println("asked for ".concat(name));
      if (name.startsWith("jdk.internal.")) throw new ClassNotFoundException(name);
      return super.loadClass(name, resolve);
    }
  }

  static int fee(int i) { return i % 7 * 3; }

  public static void main(String[] a) throws Exception {
    long sum = 0;
    for (int i = 0; i < 1000; i++) sum += fee(i);
    System.in.read();
    for (int i = 0; i < 100_000_000; i++) sum += fee(i);
    System.out.println(sum);
  }
}
END
compile classes Main.java
jvm="$jvm -Xlog:disable" # The JVM warns of any such loader, with the time.
set -- '-Djava.system.class.loader=Main$Loader' -cp classes Main
plain "$@"
try_to_seed "$@"
instance Main.fee "$@"
has_code || echo 'no shared code ran' >>got
cat got.err >>got
compare "a loader that prints what it is asked for"
finish
