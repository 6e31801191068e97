package fleetwarm.lab.services;

import fleetwarm.lab.services.lanternpay.LanternpayGenerator;

/** The sample services. */
public enum Service {
  LANTERNPAY;

  Generator generator() {
    return switch (this) {
      case LANTERNPAY -> new LanternpayGenerator();
    };
  }
}
