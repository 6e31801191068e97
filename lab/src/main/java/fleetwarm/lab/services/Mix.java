package fleetwarm.lab.services;

import java.util.Locale;

/** A traffic mix. Each ranks a service's routines in its own order and shapes its own amounts. */
public enum Mix {
  RETAIL,
  TRAVEL,
  GAMING;

  /** The name that instances with this traffic pass as {@code --cohort}. */
  public String cohort() {
    return name().toLowerCase(Locale.ROOT);
  }
}
