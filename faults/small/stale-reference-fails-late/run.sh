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
      default: return (WithStatic) Shop::size;
    }
  }

  public static void main(String[] args) {
    String[] last = new String[15];
    for (int i = 0; i < 1000; i++) {
      String result;
      try {
        result = "" + (make(i % 15) != null);
      } catch (Error e) {
        // A known difference: the guests' library has no java.lang.invoke, and so not this error's cause.
        Throwable cause = e instanceof BootstrapMethodError ? null : e.getCause();
        result = e.getClass() + " " + (cause == null ? null : cause.getClass());
      }
      if (!result.equals(last[i % 15])) System.out.println(i + " " + result);
      last[i % 15] = result;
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
class Part { void fit() {} }
class Wheel extends Part {}
END
guest classes Main.java
made_stale 'class Wheel {}' "a Wheel is no longer a Part"
