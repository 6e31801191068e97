package fleetwarm.hotspot.code;

/**
 * How one hole is filled, in eight bytes that machine code reads: its place in the body, a symbol's
 * index, and a kind. The hole holds what is to be added.
 */
public final class Patch {
  public static final int BYTES = 8;
  public static final int SYMBOL_AT = 4;
  public static final int KIND_AT = 6;
  public static final int MAX_SYMBOLS = 1 << 16;

  /** Adds the symbol to 64 bits. */
  public static final int WORD = 0;

  /** Adds it to 32 bits. */
  public static final int INT = 1;

  /** Adds its distance from the method's header to 32 bits. */
  public static final int DISTANCE = 2;

  /** Adds the address of the method's header to 64 bits. */
  public static final int SELF = 3;

  public static final int OBJECT = 4;
  public static final int NARROW_OBJECT = 5;

  private Patch() {}

  public static long of(int at, int symbol, int kind) {
    return at | (long) symbol << (Byte.SIZE * SYMBOL_AT) | (long) kind << (Byte.SIZE * KIND_AT);
  }
}
