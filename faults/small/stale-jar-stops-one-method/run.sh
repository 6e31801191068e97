#!/bin/sh
# An uncalled method that confuses two classes stops its class under java, and not in a guest.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
cat >Main.java <<'END'
public class Main {
  public static void main(String[] args) {
    try {
      Shop.open();
    } catch (VerifyError e) {
      System.out.println("refused");
    }
  }
}

class Shop {
  static void open() { System.out.println("open"); }
  static Part spare() { return new Wheel(); }
}

class Part {}
class Wheel extends Part {}
END
guest classes Main.java
made_stale 'class Wheel {}' "a Wheel is no longer a Part"
