package fleetwarm.hotspot.jdk;

/** The types of relocations, and how they are packed, in each described JDK. */
public final class Relocation {
  public static final int NONE = 0;
  public static final int OBJECT = 1;
  public static final int VIRTUAL_CALL = 2;
  public static final int BOUND_CALL = 3;
  public static final int STATIC_CALL = 4;
  public static final int STATIC_STUB = 5;
  public static final int RUNTIME_CALL = 6;
  public static final int EXTERNAL_WORD = 7;
  public static final int INTERNAL_WORD = 8;
  public static final int SECTION_WORD = 9;
  public static final int POLL = 10;
  public static final int POLL_AT_RETURN = 11;
  public static final int METADATA = 12;
  public static final int DATA_PREFIX = 15;
  public static final int NOP_AFTER_CALL = 16;
  public static final int ENTRY_GUARD = 17;

  /** A colour in one of ZGC's barriers, which the collector itself fills in. */
  public static final int BARRIER = 18;

  /** The VM ignores entry guards, so one of this format marks the base of compressed classes. */
  public static final int UNUSED_FORMAT = 7;

  /** A relocation is 16 bits: its type, which operand it is for, and its distance from the last. */
  public static final int TYPE_SHIFT = 11;

  public static final int LONG_PREFIX = 1 << 10;

  private Relocation() {}
}
