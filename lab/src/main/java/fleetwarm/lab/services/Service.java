package fleetwarm.lab.services;

import fleetwarm.lab.services.lanternpay.LanternpayGenerator;

/** The sample services. */
public enum Service {
  /** Thousands of claims for each routine, most of them shared. */
  LANTERNPAY,
  /** Real computation, few claims, and nothing shared. */
  TIDEGAUGE,
  /** Frequent plugin loads and flag flips. */
  MARKETSTALL;

  Generator generator() {
    return switch (this) {
      case LANTERNPAY -> new LanternpayGenerator();
      case TIDEGAUGE -> new TidegaugeGenerator();
      case MARKETSTALL -> new MarketstallGenerator();
    };
  }
}
