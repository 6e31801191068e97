package fleetwarm.protocol;

import org.jspecify.annotations.Nullable;

/**
 * How far one run of a seeder has got, as a {@link Note} tells it.
 *
 * @param name the seeder's {@code --name}
 * @param cohort the traffic mix that it seeds
 * @param turn orders the runs of a name. It is the millisecond of the start, raised past the runs
 *     that came before, or 0 for an instance that is no seeder.
 * @param id the seeder's {@code --run}, or the empty string
 * @param program empty if the operator has said that this is the service; else what inherited the
 *     seeder's options, which may be a probe or a build step
 * @param detail words for the user, which every reader of the build can see
 */
public record Run(
    String name, String cohort, long turn, String id, String program, State state, String detail) {
  /** It gives the id to a seeder or a tool that has no {@code --run}. */
  public static final String VARIABLE = "FLEETWARM_RUN";

  public static final String ID_RULE = "--run takes up to 64 ASCII characters, and no space";

  private static final int ID_CHARS = 64;
  private static final int DETAIL_CHARS = 400;
  private static final int FIELDS = 6;

  /** Within a turn, each outranks those after it. Their order is part of the format. */
  public enum State {
    /** The JVM cannot seed, for the reason in the detail. */
    UNABLE,
    /** Like {@link #ENDED}, for a program that inherited its options and then exited with 0. */
    LEFT,
    /** The final note: its traffic is vouched for, as the detail says, and its code is saved. */
    SEEDED,
    /** No final note will come, for the reason in the detail. */
    FAILED,
    /** The process ended too early. The detail is the evidence that it waited for, if any. */
    ENDED,
    /** It has the evidence in the detail, and compiles and saves the rest of its code. */
    SAVING,
    /** The operator's word, which is the one note that the seeder does not write. */
    VOUCHED,
    /** It waits for the evidence in the detail. If that is empty, it has no source of any. */
    WAITING
  }

  public Run {
    cohort = oneLine(cohort);
    program = oneLine(program);
    detail = oneLine(detail);
  }

  public static boolean isId(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (i == ID_CHARS || text.charAt(i) <= ' ' || text.charAt(i) > '~') {
        return false;
      }
    }
    return true;
  }

  /** The run of an instance that is no seeder. Any seeder of its name outranks it. */
  public static Run ofInstance(String name) {
    return new Run(name, "", 0, "", "", State.WAITING, "");
  }

  public Run with(State next, String words) {
    return new Run(name, cohort, turn, id, program, next, words);
  }

  public Run inTurn(long other) {
    return new Run(name, cohort, other, id, program, state, detail);
  }

  /** Whether its final note may still come. */
  public boolean isOpen() {
    return state.compareTo(State.SAVING) >= 0;
  }

  /** Whether the two were started alike, as the seeders of one deploy are. */
  public boolean isTwinOf(Run other) {
    return name.equals(other.name)
        && cohort.equals(other.cohort)
        && id.equals(other.id)
        && program.equals(other.program);
  }

  public Note note() {
    String text = String.join("\t", "" + state.ordinal(), id, program, detail, name, cohort);
    return new Note(Note.Kind.RUN, text, turn);
  }

  /** Returns null for another kind of note, or one that a later release has written. */
  public static @Nullable Run of(Note note) {
    if (note.kind() != Note.Kind.RUN) {
      return null;
    }
    String[] fields = note.text().split("\t", -1);
    if (fields.length == FIELDS) {
      for (State state : State.values()) {
        if (fields[0].equals("" + state.ordinal())) {
          return new Run(
              fields[4], fields[5], note.number(), fields[1], fields[2], state, fields[3]);
        }
      }
    }
    return null;
  }

  private static String oneLine(String words) {
    StringBuilder line = new StringBuilder();
    for (int i = 0; i < Math.min(words.length(), DETAIL_CHARS); i++) {
      line.append(Character.isISOControl(words.charAt(i)) ? ' ' : words.charAt(i));
    }
    return line.toString();
  }
}
