package fleetwarm.hotspot.memory;

import jdk.internal.misc.Unsafe;

/**
 * Memory that goes back to the system when it is freed, which what {@code malloc} takes from its
 * heap seldom does. It gives a request a mapping of its own only past a threshold, which glibc
 * raises to the size of each mapping that is freed, up to 32 MB. A mapping that is resized stays
 * one. So this asks for more than that and shrinks it, and shrinks it again before it is freed, so
 * as not to raise the threshold for the service.
 */
final class Mapping {
  private static final Unsafe UNSAFE = Unsafe.getUnsafe();
  private static final long ALWAYS_MAPPED_BYTES = 33 << 20;

  private Mapping() {}

  static long allocate(long bytes) {
    return UNSAFE.reallocateMemory(UNSAFE.allocateMemory(ALWAYS_MAPPED_BYTES), bytes);
  }

  static void free(long address) {
    UNSAFE.freeMemory(UNSAFE.reallocateMemory(address, 1));
  }
}
