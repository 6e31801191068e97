package fleetwarm.runtime.model;

/** What the runtime needs to know of a value's type: how it is stored, and in how many slots. */
public final class Kinds {
  public static final char VOID = 'V';
  public static final char NARROW = 'I';
  public static final char WIDE = 'J';
  public static final char REFERENCE = 'L';

  private Kinds() {}

  /** Returns the kind of the type whose descriptor starts with {@code first}. */
  public static char of(char first) {
    return switch (first) {
      case 'V' -> VOID;
      case 'J', 'D' -> WIDE;
      case 'L', '[' -> REFERENCE;
      default -> NARROW;
    };
  }

  public static int slots(char kind) {
    return kind == WIDE ? 2 : kind == VOID ? 0 : 1;
  }
}
