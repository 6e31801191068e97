package fleetwarm.hotspot.code;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.codec.MalformedException;
import fleetwarm.hotspot.machine.Raw;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * A compiled method as HotSpot lays it out, with a hole wherever it held something of the seeder's.
 *
 * @param sizes of the parts of the body, each a multiple of eight: see {@link #BLOB}
 * @param forms for each symbol, the form in which the code has it: see {@link #ADDRESS}
 * @param symbols the ids of names, which the entry's claims spell out. The first is the method.
 * @param patches one {@link Patch} for each hole
 */
public record Image(int[] sizes, byte[] forms, long[] symbols, byte[] patches, byte[] body) {
  /** The header, the constants, the code and the table of objects. */
  public static final int BLOB = 0;

  /** The relocations and the table of classes and methods. */
  public static final int TABLES = 1;

  /** The dependencies, the handlers, and the states for deoptimization. */
  public static final int SCOPES = 2;

  /** Where frames hold references. */
  public static final int MAPS = 3;

  public static final int PARTS = 4;

  /** The address of a class, a method or something of the VM's. */
  public static final byte ADDRESS = 0;

  public static final byte NARROW_CLASS = 1;

  /** An object, which must be none of the other objects: C2 has taken them for different. */
  public static final byte OBJECT = 2;

  /** The address of a method that is inlined in the code. */
  public static final byte INLINED = 3;

  /** A class with a field that the code has folded. It fills no hole. */
  public static final byte FOLDED = 4;

  /** The method once more, if its frame needs a doubled stack. It fills no hole. */
  public static final byte LARGE_FRAME = 5;

  /** The same if it may reach memory outside the heap. */
  public static final byte RAW_ACCESS = 6;

  /** Where a part starts in the body. */
  public int start(int part) {
    int start = 0;
    for (int i = 0; i < part; i++) {
      start += sizes[i];
    }
    return start;
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter();
    for (int size : sizes) {
      out.unsigned(size);
    }
    byte[] ids = new byte[Long.BYTES * symbols.length];
    ByteBuffer.wrap(ids).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().put(symbols);
    return out.bytes(forms).raw(ids).bytes(patches).raw(body).toByteArray();
  }

  public static Image decode(ByteReader in) {
    int[] sizes = new int[PARTS];
    long total = 0;
    for (int i = 0; i < PARTS; i++) {
      sizes[i] = in.count();
      total += sizes[i];
    }
    byte[] forms = in.bytes();
    byte[] ids = in.raw(Long.BYTES * forms.length);
    long[] symbols = new long[forms.length];
    Raw.copy(ids, Raw.BYTES, symbols, Raw.LONGS, ids.length);
    byte[] patches = in.bytes();
    if (total != in.remaining() || forms.length == 0 || patches.length % Patch.BYTES != 0) {
      throw new MalformedException("the parts of the code do not add up");
    }
    return new Image(sizes, forms, symbols, patches, in.raw(in.remaining()));
  }
}
