/** A batch program. Its argument says how it ends. */
public class Job {
  static int next(int value) {
    return value * 31 + 7;
  }

  static void work() {
    int value = 0;
    for (int i = 0; i < 200_000; i++) {
      value = next(value);
    }
    System.out.println(value);
  }

  /** A main class whose initializer fails. */
  static class Unfit {
    static {
      work();
      Integer.parseInt("no setting");
    }

    public static void main(String[] args) {}
  }

  public static void main(String[] args) {
    if (args[0].equals("prints-help")) {
      return;
    }
    work();
    switch (args[0]) {
      case "exits-with-0" -> System.exit(0);
      case "exits-with-3" -> System.exit(3);
      case "throws" -> throw new IllegalStateException("no database");
      default -> {}
    }
  }
}
