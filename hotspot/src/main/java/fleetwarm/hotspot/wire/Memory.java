package fleetwarm.hotspot.wire;

import static fleetwarm.hotspot.machine.Raw.UNSAFE;

import fleetwarm.hotspot.machine.Raw;
import java.util.Objects;

/** Copies between native memory and a range of an array. The range is checked. */
final class Memory {
  private Memory() {}

  static void write(long address, byte[] bytes, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, bytes.length);
    UNSAFE.copyMemory(bytes, Raw.BYTES + offset, null, address, length);
  }

  static void read(long address, byte[] bytes, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, bytes.length);
    UNSAFE.copyMemory(null, address, bytes, Raw.BYTES + offset, length);
  }
}
