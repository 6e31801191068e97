package fleetwarm.protocol;

/** Where an instance stands in the choice of seeders. The order is part of the format. */
public enum Stance {
  /** It has just started, and would seed. */
  STARTING,
  /** It would take the place of a seeder that is gone. */
  RUNNING,
  /** It only tells what the cache lacks. This is the one word that a reader's key may say. */
  WATCHING,
  /** It seeds, and its code is still coming. */
  SEEDING,
  /** It seeds, but has too little to do to tell whether more code will come. */
  IDLE,
  /** It has saved the code for its traffic. */
  DONE,
  /** It has stopped seeding before that. */
  QUIT;

  /** A seeder that has not been heard for so long has lost its place. */
  public static final int LEASE_MS = 15_000;

  public boolean holdsAPlace() {
    return this == SEEDING || this == IDLE;
  }

  public boolean isOfASeeder() {
    return holdsAPlace() || isLastWord();
  }

  public boolean isLastWord() {
    return this == DONE || this == QUIT;
  }
}
