/** Keeps a session for as long as its interned name is held. One path of state() has a literal. */
public class Names {
  static String state(int code) {
    return code < 0 ? "overdrawn" : "fine";
  }

  public static void main(String[] args) throws Exception {
    boolean busy = args[0].equals("busy");
    for (int i = 0; i < (busy ? 3_000_000 : 20); i++) {
      state(busy ? i % 2 - 1 : i);
    }
    if (args[0].equals("overdrawn")) {
      state(-1);
    }
    System.in.read();
    String word = new StringBuilder(args[1]).append("drawn").toString();
    System.out.println(word + " is new to the pool: " + (word.intern() == word));
    System.out.println("it is the literal: " + (word == state(-1)));
  }
}
