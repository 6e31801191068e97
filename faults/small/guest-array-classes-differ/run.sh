#!/bin/sh
# A guest finds array classes by names that java refuses.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
cat >Names.java <<'END'
public class Names {
  public static void main(String[] args) {
    String[] names = {
      "[I", "[[I", "[V", "[", "[L;", "[LNames;", "[LNames", "[Ljava.lang.String;", "[Lnone;", "LNames;", "[II", "[L[I;",
      "[".repeat(255) + "I", "[".repeat(256) + "I", "[".repeat(255) + "LNames;", "[".repeat(60000) + "I"
    };
    for (String name : names) {
      try {
        System.out.println(name.length() + " " + Class.forName(name).getSimpleName().length());
      } catch (ClassNotFoundException e) {
        System.out.println(name.length() + " not found");
      }
    }
  }
}
END
guest classes Names.java
"$bin/java" -cp classes Names >expected || broken "plain java failed"
"$launcher" run -cp classes Names >got 2>&1
compare "the lengths of each name and of its class's simple name"
finish
