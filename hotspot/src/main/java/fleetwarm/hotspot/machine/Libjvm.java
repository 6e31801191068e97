package fleetwarm.hotspot.machine;

import java.util.HexFormat;
import java.util.zip.CRC32;

/** The JVM's own library as it is mapped, and the functions and statics that it does not export. */
public final class Libjvm {
  private static final int PROGRAM_HEADERS = 0x20;
  private static final int PROGRAM_HEADER_COUNT = 0x38;
  private static final int PROGRAM_HEADER = 0x38;
  private static final int ELF_HEADER = 0x40;
  private static final int TELLING_BYTES = 128 << 10;
  private static final int LOAD = 1;
  static final int NOTE = 4;
  static final int BUILD_ID = 3;

  /** Where it starts. Each of its parts lies at the same distance from here in every process. */
  public static final long BASE;

  /** Its file's name, in C's form. */
  static final long PATH;

  public static final long END;

  static {
    long info = Raw.allocate(4L * Long.BYTES);
    Native.call(Native.function("dladdr"), Native.function("gHotSpotVMStructs"), info, 0);
    PATH = Raw.word(info);
    BASE = Raw.word(info + Long.BYTES);
    Raw.UNSAFE.freeMemory(info);
    long end = 0;
    for (int i = 0; i < Raw.u2(BASE + PROGRAM_HEADER_COUNT); i++) {
      long header = segment(BASE, i);
      end = Raw.i4(header) == LOAD ? Math.max(end, start(header) + size(header)) : end;
    }
    END = BASE + end;
  }

  private Libjvm() {}

  /** The address of a function or static, by its mangled name. */
  public static long symbol(String name) {
    return Symbols.find(name).address();
  }

  /** What an object of a C++ class starts with. It takes the name of its table of functions. */
  public static long kind(String table) {
    return symbol(table) + 2 * Long.BYTES;
  }

  public static boolean contains(long address) {
    return address >= BASE && address < END;
  }

  /**
   * What tells this build from others, and survives stripping: the number that the linker gave it,
   * or else a checksum of its first pages, which hold the addresses of thousands of its functions.
   */
  public static String buildId() {
    return buildIdOf(BASE);
  }

  /** For the library in memory or its mapped file, whose notes lie at the same place. */
  static String buildIdOf(long image) {
    for (int i = 0; i < Raw.u2(image + PROGRAM_HEADER_COUNT); i++) {
      long header = segment(image, i);
      long note = image + start(header);
      for (long end = note + size(header); Raw.i4(header) == NOTE && note < end; ) {
        long content = note + 12 + ((Raw.i4(note) + 3) & ~3);
        if (Raw.i4(note + 8) == BUILD_ID) {
          return HexFormat.of().formatHex(Raw.bytes(content, Raw.i4(note + 4)));
        }
        note = content + ((Raw.i4(note + 4) + 3) & ~3);
      }
    }
    CRC32 sum = new CRC32();
    sum.update(Raw.bytes(image + ELF_HEADER, TELLING_BYTES));
    return HexFormat.of().toHexDigits((int) sum.getValue());
  }

  private static long segment(long image, int index) {
    return image + Raw.word(image + PROGRAM_HEADERS) + (long) index * PROGRAM_HEADER;
  }

  private static long start(long header) {
    return Raw.word(header + 0x10);
  }

  private static long size(long header) {
    return Raw.word(header + 0x28);
  }
}
