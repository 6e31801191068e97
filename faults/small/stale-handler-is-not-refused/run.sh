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
both() {
  "$bin/java" -cp classes Main >expected
  "$launcher" run -cp classes Main >got 2>got.err
  compare "$1"
}
guest classes Main.java
both control
[ $wrong = 0 ] || broken "the control differs: $(cat got got.err)"
echo 'class Oops {}' >Oops.java
guest classes Oops.java
both "an Oops is no longer a Throwable"
finish
