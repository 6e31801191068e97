package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.machine.Raw;
import fleetwarm.protocol.Hash;
import java.util.Arrays;

/**
 * What a claim's SHA-256 is taken of. It is written in whole words, which is quick in a cold JVM.
 */
final class Transcript {
  private static final int FIRST_BYTES = 512;
  private static final int MOST_KEPT_BYTES = 32 << 10;

  private byte[] bytes = new byte[FIRST_BYTES];
  private int size;

  /** Forgets what was written. A start would otherwise leave tens of megabytes of garbage. */
  Transcript begin() {
    size = 0;
    return this;
  }

  Transcript number(long value) {
    if (size == bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * size);
    }
    Raw.UNSAFE.putLong(bytes, Raw.BYTES + size, value);
    size += Long.BYTES;
    return this;
  }

  Transcript bytes(byte[] part) {
    number(part.length);
    int at = 0;
    for (; at + Long.BYTES <= part.length; at += Long.BYTES) {
      number(Raw.UNSAFE.getLong(part, Raw.BYTES + at));
    }
    for (; at < part.length; at++) {
      number(part[at]);
    }
    return this;
  }

  /** Its length and text. A symbol fills whole words, and starts with four bytes that vary. */
  Transcript symbol(long symbol) {
    int length = (int) VmSymbol.BODY + Raw.u2(symbol + VmSymbol.LENGTH);
    int words = (length + Long.BYTES - 1) / Long.BYTES;
    while (size + Long.BYTES * words > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * bytes.length);
    }
    long mask = -1L << (Byte.SIZE * VmSymbol.LENGTH);
    long last = Raw.BYTES + size + Long.BYTES * (words - 1L);
    long from = symbol;
    for (long to = Raw.BYTES + size; to < last; to += Long.BYTES, from += Long.BYTES) {
      Raw.UNSAFE.putLong(bytes, to, Raw.word(from) & mask);
      mask = -1;
    }
    mask &= -1L >>> (Byte.SIZE * (Long.BYTES * words - length));
    Raw.UNSAFE.putLong(bytes, last, Raw.word(from) & mask);
    size += Long.BYTES * words;
    return this;
  }

  Hash hash() {
    Hash hash = Hash.of(bytes, size);
    bytes = bytes.length <= MOST_KEPT_BYTES ? bytes : new byte[FIRST_BYTES];
    return hash;
  }
}
