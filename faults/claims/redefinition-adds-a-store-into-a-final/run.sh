#!/bin/sh
# Shared code keeps a final static of a class file before version 53, after an agent has redefined that class to store into it.
# shellcheck disable=SC2086
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
cat >Rates.java <<'END'
public class Rates {
  static final int RATE = Integer.parseInt("150");
  static int RAT2;

  static void raise() { RAT2 = 175; }
}
END
cat >Main.java <<'END'
import java.lang.instrument.*;
public class Main {
  static Instrumentation tools;

  public static void premain(String options, Instrumentation given) throws Exception {
    tools = given;
    if (Boolean.getBoolean("early")) redefine();
  }

  static void redefine() throws Exception {
    tools.redefineClasses(new ClassDefinition(Rates.class, java.nio.file.Files.readAllBytes(java.nio.file.Paths.get("changed"))));
  }

  static int twice(int x) { return 2 * x; }

  static int price() { return Rates.RATE; }

  public static void main(String[] a) throws Exception {
    for (int i = Integer.parseInt(a[0]); i > 0; i--) twice(price());
    System.in.read();
    if (a.length > 1) redefine();
    Rates.raise();
    System.out.println(price());
  }
}
END
compile classes --release 8 Rates.java Main.java
# The store in raise() gets the field of the store in the initializer.
python3 - <<'END' || broken "cannot change the class"
import re
old = open("classes/Rates.class", "rb").read()
rate = re.search(rb"\xb8..(\xb3..)\xb1", old, re.S).group(1)
open("changed", "wb").write(re.sub(rb"(?<=\x11\x00\xaf)\xb3..", lambda store: rate, old, flags=re.S))
END
printf 'Premain-Class: Main\nCan-Redefine-Classes: true\n' >manifest
"$bin/jar" cfm main.jar manifest -C classes . || broken "no jar"
jvm="$jvm -javaagent:main.jar -cp main.jar"
seed_public Main 300000
plain Main 20
warm Main.price Main 20
control "with no redefinition"
plain Main 20 changed
grep -qx 175 expected || broken "plain java keeps the value: $(cat expected expected.err)"
warm Main.price Main 20 changed
compare "the class is redefined after 20 calls"
plain -Dearly=true Main 20
warm_and_judged Main.twice Main.price 'RATE' -Dearly=true Main 20
compare "the class is redefined before the agent starts"
finish
