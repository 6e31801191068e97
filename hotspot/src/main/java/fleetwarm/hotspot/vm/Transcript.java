package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.machine.Raw;
import fleetwarm.protocol.Hash;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * What a claim's SHA-256 is taken of. It is written in whole words, which is quick in a cold JVM.
 */
final class Transcript {
  private static final byte[] NO_HEAD = {};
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
    long end = symbol + VmSymbol.BODY + Raw.u2(symbol + VmSymbol.LENGTH);
    long mask = -1L << (Byte.SIZE * VmSymbol.LENGTH);
    long at = symbol;
    for (; at + Long.BYTES < end; at += Long.BYTES) {
      number(Raw.UNSAFE.getLong(null, at) & mask);
      mask = -1;
    }
    mask &= -1L >>> (Byte.SIZE * (at + Long.BYTES - end));
    return number(Raw.UNSAFE.getLong(null, at) & mask);
  }

  Hash hash() {
    Hash hash = Hash.of(NO_HEAD, ByteBuffer.wrap(bytes, 0, size));
    bytes = bytes.length <= MOST_KEPT_BYTES ? bytes : new byte[FIRST_BYTES];
    return hash;
  }
}
