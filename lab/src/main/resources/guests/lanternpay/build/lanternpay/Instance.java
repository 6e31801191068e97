package lanternpay;

/** How this copy of the service was started. */
final class Instance {
  static final int SHARD = Integer.getInteger("shard", 0);
  static final boolean DEBUG = Boolean.getBoolean("debug");
  static final String EXTRA_GATEWAY = System.getProperty("gateway");
  static final int RISK_LIMIT = Integer.getInteger("riskLimit", 5_000);

  private Instance() {}
}
