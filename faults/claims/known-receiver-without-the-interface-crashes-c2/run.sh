#!/bin/sh
# A seeder's C2 crashes at a call of toString() through an interface, if it knows that the receiver lacks that interface.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
cat >Known.java <<'END'
public class Known {
  static String describe() {
    try {
      return Caller.describe(new Box());
    } catch (IncompatibleClassChangeError e) {
      return "IncompatibleClassChangeError";
    }
  }

  public static void main(String[] args) throws Exception {
    Wide[] usual = {new Bag(), new Can(), new Jar()};
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      Caller.describe(usual[i % 3]);
      describe();
    }
    System.in.read();
    System.out.println(describe());
  }
}
END
sources=$here/../to-string-through-a-lost-interface
compile classes Known.java "$sources/Caller.java"
compile classes "$sources/later/Box.java"
seed -cp classes Known 50000
plain -cp classes Known 20
warm Known.describe -cp classes Known 20
compare "the receiver is always a Box"
finish
