package com.example.payments;

import java.math.RoundingMode;
import java.time.ZoneId;

/** What differs between instances. */
final class Settings {
  static final int FEE_BASIS_POINTS = Integer.getInteger("payments.fee", 140);
  static final int RISK_LIMIT = Integer.getInteger("payments.risk-limit", 70);
  static final boolean CHECKS_VELOCITY = !Boolean.getBoolean("payments.skip-velocity");
  static final ZoneId ZONE = ZoneId.of(System.getProperty("payments.zone", "Europe/Berlin"));
  static final RoundingMode ROUNDING =
      RoundingMode.valueOf(System.getProperty("payments.rounding", "HALF_EVEN"));
  static final String SIGNING_KEY =
      System.getenv().getOrDefault("PAYMENTS_SIGNING_KEY", "for development only");

  private Settings() {}
}
