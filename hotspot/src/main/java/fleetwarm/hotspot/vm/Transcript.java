package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.machine.Raw;
import fleetwarm.protocol.Hash;
import java.util.Arrays;

/**
 * What a claim's SHA-256 is taken of. It is written in whole words, which is quick in a cold JVM.
 */
final class Transcript {
  private byte[] bytes = new byte[512];
  private int size;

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
    return Hash.of(Arrays.copyOf(bytes, size));
  }
}
