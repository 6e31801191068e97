public class Errors {
  static String name;

  public static void main(String[] args) {
    try {
      switch (args[0]) {
        case "message" -> name.length();
        case "missing" -> Shop.open();
        case "memory" -> keep(2_000_000);
        default -> keep(1_000);
      }
      System.out.println("done");
    } catch (NullPointerException e) {
      System.out.println(e.getMessage());
    } catch (Error e) {
      System.out.println(e.getClass().getName());
    }
  }

  static void keep(int count) {
    Link last = null;
    for (int i = 0; i < count; i++) {
      last = new Link(last, i);
    }
  }

  record Link(Link next, int value) {}
}

class Shop {
  static void open() {}

  /** Nobody calls it, but the stock JVM's verifier loads Gone to see whether it is a Part. */
  static Part spare() {
    return new Gone();
  }
}

class Part {}

class Gone extends Part {}
