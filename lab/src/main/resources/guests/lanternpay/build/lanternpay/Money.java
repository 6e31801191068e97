package lanternpay;

/** Arithmetic on amounts. Amounts are in minor units, and rates are in millionths. */
public final class Money {
  private Money() {}

  public static long lesser(long a, long b) {
    return a < b ? a : b;
  }

  /** The part of an amount that lies above a threshold. */
  public static long above(long amount, long threshold) {
    return amount > threshold ? amount - threshold : 0;
  }

  /** Rounds millionths of a minor unit to the nearest minor unit. */
  static long round(long fine) {
    return (fine + 500_000) / 1_000_000;
  }
}
