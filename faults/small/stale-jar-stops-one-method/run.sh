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
both() {
  "$bin/java" -cp classes Main >expected
  "$launcher" run -cp classes Main >got 2>got.err
  compare "$1"
}
guest classes Main.java
both control
[ $wrong = 0 ] || broken "the control differs: $(cat got got.err)"
echo 'class Wheel {}' >Wheel.java
guest classes Wheel.java
both "a Wheel is no longer a Part"
finish
