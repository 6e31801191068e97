package fleetwarm.hotspot.code;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** Bytes with a hole wherever an address belongs. */
public record Template(byte[] bytes, List<Hole> holes) {
  /** The most that HotSpot takes for one method is far less. */
  private static final int MAX_BYTES = 1 << 26;

  /** Eight bytes that get the address of a symbol, plus a constant. Holes are in order. */
  public record Hole(int offset, int symbol, long addend) {}

  void write(ByteWriter out) {
    out.unsigned(bytes.length).unsigned(holes.size());
    int at = 0;
    for (Hole hole : holes) {
      out.unsigned(hole.offset - at)
          .raw(bytes, at, hole.offset - at)
          .unsigned(hole.symbol)
          .signed(hole.addend);
      at = hole.offset + Long.BYTES;
    }
    out.raw(bytes, at, bytes.length - at);
  }

  static Template read(ByteReader in, int symbols) {
    byte[] bytes = new byte[in.below(MAX_BYTES)];
    List<Hole> holes = new ArrayList<>();
    int at = 0;
    for (int left = in.count(); left > 0; left--) {
      int offset = copyToHole(in, bytes, at);
      holes.add(new Hole(offset, in.below(symbols), in.signed()));
      at = offset + Long.BYTES;
    }
    in.copyTo(bytes, at, bytes.length - at);
    return new Template(bytes, holes);
  }

  /** Copies the bytes before the next hole, and returns its offset. */
  private static int copyToHole(ByteReader in, byte[] bytes, int at) {
    int run = in.below(bytes.length - at - Long.BYTES + 1);
    in.copyTo(bytes, at, run);
    return at + run;
  }

  /** Reads what {@link #write} wrote, and fills the holes. */
  static byte[] fill(ByteReader in, long[] addresses) {
    byte[] filled = new byte[in.below(MAX_BYTES)];
    int at = 0;
    for (int left = in.count(); left > 0; left--) {
      at = copyToHole(in, filled, at);
      long address = addresses[in.below(addresses.length)] + in.signed();
      for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
        filled[at++] = (byte) (address >>> shift);
      }
    }
    in.copyTo(filled, at, filled.length - at);
    return filled;
  }
}
