package lanternpay;

/** What every payment costs, whatever its programme. */
final class Fees {
  private static final int PLATFORM = Settings.of("fees").number("platform", 10);

  private Fees() {}

  static int processing() {
    int authorizationCost = 20;
    return PLATFORM + authorizationCost;
  }
}
