package fleetwarm.optimizer;

/** A guest for {@link OptimizerTest}. */
public final class Tariff {
  interface Rule {
    long apply(long amount);
  }

  static final class Flat implements Rule {
    @Override
    public long apply(long amount) {
      return amount + Settings.FLAT;
    }
  }

  static final class Settings {
    static final long RATE = Long.getLong("rate", 3);
    static final long FLAT = Long.getLong("flat", 20);
    static final Rule HOUSE = new Flat();
    static boolean doubled = Boolean.getBoolean("doubled");

    private Settings() {}
  }

  static final class Audit {
    static int count = Integer.getInteger("audits", 0);

    private Audit() {}
  }

  private Tariff() {}

  public static String handle(String request) {
    long total = 0;
    for (int i = 0; i < 400; i++) {
      total +=
          fee(i) + charge(new Flat(), i) + sum(new int[3]) + audited(i) + band(new int[3], i % 4);
    }
    return Long.toString(total);
  }

  static long fee(long amount) {
    long fee = Settings.HOUSE.apply(amount * Settings.RATE) + Settings.FLAT;
    return Settings.doubled ? 2 * fee : fee;
  }

  static long charge(Rule rule, long amount) {
    return amount < 0 ? 0 : rule.apply(amount);
  }

  static int sum(int[] values) {
    int sum = 0;
    for (int i = 0; i < values.length; i++) {
      sum += i * values[i];
    }
    return sum;
  }

  static int band(int[] bands, int index) {
    try {
      return bands[index];
    } catch (ArrayIndexOutOfBoundsException e) {
      return -1;
    }
  }

  static int audited(int amount) {
    if (amount % 100 == 0) {
      Audit.count++;
    }
    return amount;
  }
}
