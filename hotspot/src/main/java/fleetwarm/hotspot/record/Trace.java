package fleetwarm.hotspot.record;

/** The memory in which each of C2's threads notes its current compile: offsets of its fields. */
final class Trace {
  /** An {@code int} that is {@link #IDLE}, {@link #OFFERED} or {@link #TAKEN}. */
  static final int STATE = 0;

  static final int COMPILE_ID = 8;
  static final int ENVIRONMENT = 16;
  static final int STEP_COUNT = 24;
  static final int REFERENCE_COUNT = 32;
  static final int REDEFINITIONS = 40;
  static final int CODE_ADDRESS = 48;
  static final int CODE_FLAGS = 56;

  /** The start of a copy of each of the method's parts, or 0 before it is finished. */
  static final int COPIES = 64;

  /** The call whose target C2 is choosing: its view of the calling method, and the offset. */
  static final int CALLER = 96;

  static final int CALL_BCI = 104;

  /** Not 0 if the code has a number of the program's that could pass for one of the VM's. */
  static final int HAS_LOOKALIKE = 112;

  /** Once its thread has ended: another such trace, or 0. */
  static final int NEXT_SPARE = 120;

  /** The VM's record of the thread that offers it. */
  static final int THREAD = 128;

  /** Not 0 if C2 has replaced a chain of a builder's calls. */
  static final int HAS_JOINED_CHAIN = 136;

  /** Not 0 if the code lacks one of the {@link NanChecks}, as this JVM has met a NaN there. */
  static final int COMPUTES_NANS = 144;

  /** Not 0 if it lacks one so that C2 could use vectors. */
  static final int TRIES_VECTORS = 152;

  /** Not 0 if C2 has turned a loop into one over vectors. */
  static final int HAS_VECTORS = 160;

  /** Not 0 if it has the turn of {@link LargeCompiles}. */
  static final int HAS_TURN = 168;

  /** Where {@link CompileSize} counts the compile, or 0. */
  static final int SEAT = 176;

  /** Rows of two words: an object's address when the copies were made, and a handle for it. */
  static final int REFERENCES = 184;

  static final int ROW = 16;
  static final int MAX_REFERENCES = 1 << 14;

  /** Rows of two words: a method, and the offset of an instruction that was parsed. */
  static final int STEPS = REFERENCES + ROW * MAX_REFERENCES;

  /** In place of an offset, which is always less: an intrinsic stands for the whole method. */
  static final int REPLACED = 0xFFFF;

  static final int MAX_STEPS = 1 << 18;
  static final int BYTES = STEPS + ROW * MAX_STEPS;

  static final int IDLE = 0;
  static final int OFFERED = 1;
  static final int TAKEN = 2;

  private Trace() {}
}
