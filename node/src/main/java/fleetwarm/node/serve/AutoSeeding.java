package fleetwarm.node.serve;

import java.util.Locale;

/** How far the seeding of a cohort is. Of several, the first in this order is that of them all. */
public enum AutoSeeding {
  /** So many seeders have died that no more are chosen. */
  GIVEN_UP,
  /** A seeder has been chosen, and none has finished. */
  SEEDING,
  /** None has been chosen, and none has finished. */
  NONE,
  /** A seeder has finished, but an operator has asked for another since. */
  RESEEDING,
  DONE;

  public boolean hasFinished() {
    return this == DONE || this == RESEEDING;
  }

  public boolean isOpen() {
    return this != DONE && this != NONE;
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
