package fleetwarm.hotspot.fingerprint;

import fleetwarm.hotspot.machine.Raw;

/** Counts names by their hash codes, off the heap. Two with one code pass for the same name. */
final class Repeats implements AutoCloseable {
  private final long slots;
  private final long table;

  Repeats(long mostNames) {
    slots = mostNames + 1;
    table = Raw.allocate(slots * Integer.BYTES);
  }

  /** Returns how often it has been added before. */
  int add(String name) {
    int code = name.hashCode() == 0 ? 1 : name.hashCode() * 0x9e3779b9;
    int earlier = 0;
    long slot = (Integer.toUnsignedLong(code) * slots) >>> Integer.SIZE;
    for (int other;
        (other = Raw.i4(table + slot * Integer.BYTES)) != 0;
        slot = (slot + 1) % slots) {
      earlier += other == code ? 1 : 0;
    }
    Raw.UNSAFE.putInt(table + slot * Integer.BYTES, code);
    return earlier;
  }

  @Override
  public void close() {
    Raw.UNSAFE.freeMemory(table);
  }
}
