/** The field gets its value from its class's initializer, which runs at its first use. */
public class Rates {
  static int rate(boolean used) {
    return used ? Wide𠮷.rate : -1;
  }

  public static void main(String[] args) throws Exception {
    // As a scanner of annotations does: loads and links, but does not initialize.
    Wide𠮷.class.getDeclaredMethods();
    boolean busy = args[0].equals("busy");
    for (int i = 0; i < (busy ? 3_000_000 : 20); i++) {
      rate(busy && i % 2 == 0);
    }
    if (args[0].equals("initialized")) {
      rate(true);
    }
    System.in.read();
    System.out.println(rate(true));
  }
}

class Wide𠮷 {
  static int rate = 42;
}
