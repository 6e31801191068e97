package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.codec.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A list of opaque claims as the bytes of one chunk. Each claim leaves out the prefix that it
 * shares with the one before.
 */
public final class PartChunk {
  /** What a claim counts towards the size limit beside its bytes, so empty ones are bounded too. */
  private static final int CLAIM_OVERHEAD = 8;

  private PartChunk() {}

  public static byte[] encode(List<byte[]> claims) {
    ByteWriter out = new ByteWriter().unsigned(claims.size());
    byte[] previous = new byte[0];
    int size = 0;
    for (byte[] claim : claims) {
      size = grow(size, claim.length);
      int mismatch = Arrays.mismatch(previous, claim);
      int shared = mismatch < 0 ? claim.length : mismatch;
      int rest = claim.length - shared;
      out.unsigned(shared).unsigned(rest).raw(claim, shared, rest);
      previous = claim;
    }
    return out.toByteArray();
  }

  /** Returns the claims, or throws {@link MalformedException} if the chunk is no part. */
  public static List<byte[]> decode(byte[] chunk) {
    ByteReader in = new ByteReader(chunk);
    List<byte[]> claims = new ArrayList<>();
    byte[] previous = new byte[0];
    int size = 0;
    for (int left = in.count(); left > 0; left--) {
      int shared = in.below(previous.length + 1);
      int rest = in.count();
      size = grow(size, shared + rest);
      byte[] claim = Arrays.copyOf(previous, shared + rest);
      System.arraycopy(chunk, in.skip(rest), claim, shared, rest);
      claims.add(claim);
      previous = claim;
    }
    in.expectEnd();
    return claims;
  }

  /** What the claims count towards the limits. */
  public static long size(List<byte[]> claims) {
    long size = 0;
    for (byte[] claim : claims) {
      size += claim.length + CLAIM_OVERHEAD;
    }
    return size;
  }

  /** Throws {@link MalformedException} if the sum of an entry's {@link #size}s is too large. */
  public static void checkEntrySize(long size) {
    int capped = (int) Math.min(size, Integer.MAX_VALUE);
    Limits.check("the size of an entry's claims", capped, Limits.ENTRY_CLAIM_BYTES);
  }

  private static int grow(int size, int claimBytes) {
    return Limits.check("a part's size", size + claimBytes + CLAIM_OVERHEAD, Limits.CHUNK_BYTES);
  }
}
