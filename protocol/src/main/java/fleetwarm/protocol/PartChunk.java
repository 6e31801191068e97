package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.codec.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
    List<byte[]> claims = new ArrayList<>();
    read(chunk, claims);
    return claims;
  }

  /** The {@link #size} of what {@link #decode} would give, which can be far more than the chunk. */
  public static long decodedSize(byte[] chunk) {
    return read(chunk, null);
  }

  private static int read(byte[] chunk, @Nullable List<byte[]> claims) {
    ByteReader in = new ByteReader(chunk);
    byte[] previous = new byte[0];
    int length = 0;
    int size = 0;
    for (int left = in.count(); left > 0; left--) {
      int shared = in.below(length + 1);
      int rest = in.count();
      int start = in.skip(rest);
      length = shared + rest;
      size = grow(size, length);
      if (claims != null) {
        previous = Arrays.copyOf(previous, length);
        System.arraycopy(chunk, start, previous, shared, rest);
        claims.add(previous);
      }
    }
    in.expectEnd();
    return size;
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
