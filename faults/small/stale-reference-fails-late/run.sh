#!/bin/sh
# A lambda or method reference of a stale class fails where it is made under java, and later or never in a guest.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
cat >Main.java <<'END'
import java.util.function.*;

public class Main {
  static Object make(int shape) {
    switch (shape) {
      case 0: return (Runnable) Shop::open;
      case 1: return (Supplier<Object>) Shop::new;
      case 2: return (Function<Shop, Object>) Shop::name;
      case 3: return (Runnable) Branch::open;
      case 4: return (Runnable) Outlet::sell;
      case 5: return (WithStatic) () -> 1;
      case 6: return (WithStatic) () -> shape;
      case 7: return (WithDefault) () -> 1;
      case 8: return (WithDefault) () -> shape;
      case 9: return (Consumer<Wheel>) Stall::take;
      case 10: return (Consumer<Wheel[]>) Stall::takeAll;
      case 11: return (Consumer<Wheel>) Part::fit;
      case 12: return (Consumer<Size>) Stall::keep;
      case 13: return (Consumer<Plain>) Stall::show;
      case 14: return (Fitter<Wheel>) wheel -> {};
      case 15: return (Maker<Wheel>) Wheel::new;
      case 16: return (Consumer<javax.coins.Coin>) Stall::keep;
      default: return (WithStatic) Shop::size;
    }
  }

  public static void main(String[] args) {
    String[] last = new String[18];
    for (int i = 0; i < 1000; i++) {
      String result;
      try {
        result = "" + (make(i % 18) != null);
      } catch (Error e) {
        Throwable cause = e.getCause();
        result = e.getClass() + " " + (cause == null ? null : cause.getClass());
      }
      if (!result.equals(last[i % 18])) System.out.println(i + " " + result);
      last[i % 18] = result;
    }
  }
}

class Shop {
  static void open() {}
  static int size() { return 1; }
  Object name() { return "shop"; }
  static Part spare() { return new Wheel(); }
}

class Branch extends Shop {}
enum Size { SMALL }
interface Plain {}
class Stall {
  static void sell() {}
  static void take(Part part) {}
  static void takeAll(Part[] parts) {}
  static void keep(java.io.Serializable any) {}
  static void show(Object any) {}
}
class Outlet extends Stall { static Part spare() { return new Wheel(); } }
interface WithStatic { int get(); static Part spare() { return new Wheel(); } }
interface WithDefault { int get(); default Part spare() { return new Wheel(); } }
interface Fitter<T extends Part> { void fit(T part); }
interface Maker<T extends Part> { T get(); }
class Part { void fit() {} }
class Wheel extends Part {}
END
echo 'package javax.coins; public class Coin implements java.io.Serializable {}' >Coin.java
guest classes Main.java Coin.java
echo 'package javax.coins; public class Coin {}' >Coin.java
guest classes Coin.java
made_stale 'class Wheel {}' "a Wheel is no longer a Part"
