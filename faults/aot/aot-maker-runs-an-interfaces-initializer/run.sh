#!/bin/sh
# Where the JDK has no archive for the options, the JVM that makes an AOT cache runs the initializer of a lambda's interface.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
cat >Main.java <<END
public class Main {
  interface Rule {
    int READY = note();

    void apply();

    default void skip() {}
  }

  static int note() {
    try (var out = new java.io.FileWriter("$work/runs", true)) {
      out.write("the initializer ran\n");
      return 1;
    } catch (java.io.IOException e) {
      throw new IllegalStateException(e);
    }
  }

  public static void main(String[] a) {
    Rule rule = () -> System.out.println("applied");
    rule.apply();
  }
}
END
compile rules Main.java
"$bin/jar" cfe rules.jar Main -C rules .

# The service itself runs once.
count_runs() {
  what=$1
  shift
  rm -f runs
  prepare "$@" -jar rules.jar
  echo "the initializer ran" >expected
  cp runs got || broken "$(cat prepare.log)"
  compare "$what"
}
count_runs "control: prepare on top of the JDK's archive"
end_of_control
count_runs "prepare with -XX:ObjectAlignmentInBytes=16" -XX:ObjectAlignmentInBytes=16
finish
