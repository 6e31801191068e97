package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.codec.MalformedException;
import java.util.Arrays;
import java.util.List;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/**
 * A compressed piece of a pack or a feed: the claims and parts that are new to the reader's {@link
 * Catalog}, and entries that refer to them by index. Segments form a chain, and must be read in its
 * order.
 */
public final class Segment {
  private final byte[] encoded;
  private final int start;
  private final int end;
  private final Hash fingerprint;
  private final long previous;
  private final long chain;
  private final int claimBytes;
  private final int entryBytes;
  private final int deflatedAt;

  /** The two sections, one behind the other at the start of a buffer. */
  record Inflated(byte[] buffer, int claimBytes, int entryBytes) {
    ByteReader claims() {
      return new ByteReader(buffer, 0, claimBytes);
    }

    ByteReader entries() {
      return new ByteReader(buffer, claimBytes, entryBytes);
    }
  }

  private Segment(byte[] encoded, int start, int length) {
    ByteReader in = new ByteReader(encoded, start, length);
    this.encoded = encoded;
    this.start = start;
    end = start + length;
    fingerprint = Hash.read(in);
    previous = in.unsigned();
    chain = in.unsigned();
    claimBytes = in.below(Limits.SEGMENT_BYTES);
    entryBytes = in.below(Limits.SEGMENT_BYTES - claimBytes);
    deflatedAt = in.skip(0);
  }

  static Segment decode(byte[] encoded) {
    return decode(encoded, 0, encoded.length);
  }

  static Segment decode(byte[] buffer, int start, int length) {
    return new Segment(buffer, start, length);
  }

  /**
   * {@code history} is the chain before it, also where it starts a new catalog. {@code plain} has
   * the claims, and then the parts and entries.
   */
  static Segment of(
      Hash fingerprint, long previous, long history, byte[] plain, int claimBytes, int level) {
    ByteWriter head = new ByteWriter().unsigned(previous).unsigned(history).unsigned(claimBytes);
    ByteWriter out = new ByteWriter();
    fingerprint.write(out);
    Hash name = Hash.ofPieces(List.of(head.toByteArray(), plain, out.toByteArray()).iterator());
    out.unsigned(previous).unsigned(name.prefix() | 1);
    out.unsigned(claimBytes).unsigned(plain.length - claimBytes);
    if (level == Deflater.NO_COMPRESSION) {
      store(plain, out);
    } else {
      Packing.deflate(plain, level, out);
    }
    return decode(out.toByteArray());
  }

  /** Deflate's stored blocks. An agent that fetches variants may not load the JDK's deflater. */
  private static void store(byte[] plain, ByteWriter out) {
    int at = 0;
    do {
      int length = Math.min(plain.length - at, 0xffff);
      out.u8(at + length == plain.length ? 1 : 0);
      out.u8(length & 0xff).u8(length >> 8).u8(~length & 0xff).u8((~length >> 8) & 0xff);
      out.raw(plain, at, length);
      at += length;
    } while (at < plain.length);
  }

  /** Apart, since the agent compresses nothing, and must bring as few names as it can. */
  private static final class Packing {
    private Packing() {}

    static void deflate(byte[] plain, int level, ByteWriter out) {
      Deflater deflater = new Deflater(level, /* nowrap= */ true);
      try {
        deflater.setInput(plain);
        deflater.finish();
        byte[] piece = new byte[16 << 10];
        while (!deflater.finished()) {
          out.raw(piece, 0, deflater.deflate(piece));
        }
      } finally {
        deflater.end();
      }
    }
  }

  /** The build of all its entries. */
  public Hash fingerprint() {
    return fingerprint;
  }

  /** The {@link #chain} of the segment before it, or 0 if it starts a chain. */
  public long previous() {
    return previous;
  }

  /** A hash of its content and that of all segments before it; never 0. */
  public long chain() {
    return chain;
  }

  /** Its compressed size. */
  public int bytes() {
    return end - start;
  }

  byte[] encoded() {
    return bytes() == encoded.length ? encoded : Arrays.copyOfRange(encoded, start, end);
  }

  /** Fills {@code spare} if it is large enough. */
  Inflated inflate(byte[] spare) {
    int length = claimBytes + entryBytes;
    // Segments are nearly of one size, so with some slack the next one fits too.
    byte[] buffer = length <= spare.length ? spare : new byte[length + length / 8];
    Inflater inflater = new Inflater(/* nowrap= */ true);
    try {
      inflater.setInput(encoded, deflatedAt, end - deflatedAt);
      inflate(inflater, buffer, length);
      return new Inflated(buffer, claimBytes, entryBytes);
    } catch (DataFormatException e) {
      throw new MalformedException("a segment does not inflate: " + e.getMessage());
    } finally {
      inflater.end();
    }
  }

  private static void inflate(Inflater inflater, byte[] bytes, int length)
      throws DataFormatException {
    for (int filled = 0; filled < length; ) {
      int count = inflater.inflate(bytes, filled, length - filled);
      if (count == 0) {
        throw new DataFormatException("it ends too early");
      }
      filled += count;
    }
  }
}
