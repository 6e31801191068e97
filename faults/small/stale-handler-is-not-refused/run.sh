#!/bin/sh
# A handler for a class that is no longer a Throwable stops its class under java, and not in a guest.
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
  static void spare() { try { open(); } catch (Oops e) { open(); } }
}

class Oops extends RuntimeException {}
END
guest classes Main.java
made_stale 'class Oops {}' "an Oops is no longer a Throwable"
