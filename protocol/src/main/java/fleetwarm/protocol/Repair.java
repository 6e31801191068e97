package fleetwarm.protocol;

import java.util.Locale;

/**
 * Whether a build is to be seeded again. It is stored as a {@link Note} whose number only grows, so
 * the highest that a node or an operator has written counts.
 *
 * @param generation how many of an operator's requests to seed again have ended
 * @param sinceS when the stage began, in seconds of the epoch
 */
public record Repair(int generation, Stage stage, long sinceS) {
  /** Each {@link #request} is below 2 to this power. */
  public static final int REQUEST_BITS = 15;

  private static final int LAST_GENERATION = (1 << (REQUEST_BITS - 1)) - 2;
  private static final int TIME_BITS = 40;
  private static final int STAGE_BITS = 3;

  /** The order is part of the format. Only nodes of 160ad050 have found builds slow. */
  public enum Stage {
    /** Nothing is known against the build's code. */
    NONE,
    /** It was found slow, and its next starts seed it again. */
    SLOW,
    /** Then it was seeded again. */
    RESEEDED,
    /** The new code was found slow as well. */
    STAYS_SLOW,
    /** An operator has asked that its next starts seed it again. */
    RESEED_ASKED;

    /** As in JSON and the metrics. */
    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Any number stands for some state. */
  public static Repair of(long number) {
    Stage[] stages = Stage.values();
    int stage = (int) (number >>> TIME_BITS) & ((1 << STAGE_BITS) - 1);
    return new Repair(
        (int) Math.min(number >>> (TIME_BITS + STAGE_BITS), LAST_GENERATION),
        stages[Math.min(stage, stages.length - 1)],
        number & ((1L << TIME_BITS) - 1));
  }

  public Note note() {
    long step = (long) generation << STAGE_BITS | stage.ordinal();
    return new Note(Note.Kind.REPAIR, "", step << TIME_BITS | sinceS);
  }

  /** The state that follows this one. Whatever follows an operator's request is a new beginning. */
  public Repair then(Stage next, long nowS) {
    return new Repair(generation + (stage == Stage.RESEED_ASKED ? 1 : 0), next, nowS);
  }

  /** This state or the next, once seeders have met its {@link #request}. */
  public Repair afterSeeding() {
    return switch (stage) {
      case SLOW -> then(Stage.RESEEDED, sinceS);
      case RESEED_ASKED -> then(Stage.NONE, sinceS);
      case NONE, RESEEDED, STAYS_SLOW -> this;
    };
  }

  /** Numbers the latest call to seed the build again, which may have been met. 0 for none. */
  public int request() {
    return 2 * generation + (stage == Stage.NONE ? 0 : stage == Stage.RESEED_ASKED ? 2 : 1);
  }
}
