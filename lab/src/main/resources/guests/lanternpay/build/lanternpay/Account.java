package lanternpay;

/** One card's position in the open batch. */
final class Account {
  private static final int RECENT_PAYMENTS = 512;
  private static final int HIGHEST_VELOCITY = 15;

  long held;
  long owed;

  /** Rises with uses in quick succession and decays otherwise. Fraud rules watch it. */
  int velocity;

  private long lastUse = -RECENT_PAYMENTS;

  void use(long sequence) {
    if (sequence - lastUse >= RECENT_PAYMENTS) {
      velocity /= 2;
    } else if (velocity < HIGHEST_VELOCITY) {
      velocity++;
    }
    lastUse = sequence;
  }

  void hold(long amount) {
    held += amount;
  }

  /** Returns whether earlier authorizations covered the whole amount. */
  boolean capture(long amount) {
    boolean covered = held >= amount;
    held = Money.above(held, amount);
    owed += amount;
    return covered;
  }

  void refund(long amount) {
    owed -= amount;
  }
}
