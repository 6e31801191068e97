package fleetwarm.hotspot.vm;

/** Reads numbers in the form that HotSpot packs its tables in. */
public final class Unsigned5 {
  private static final int LAST_BELOW = 192;

  private final byte[] bytes;
  private int position;

  public Unsigned5(byte[] bytes, int position) {
    this.bytes = bytes;
    this.position = position;
  }

  public int position() {
    return position;
  }

  public int nextByte() {
    return bytes[position++] & 0xFF;
  }

  public int next() {
    int sum = 0;
    for (int i = 0; ; i++) {
      int part = bytes[position++] & 0xFF;
      sum += (part - 1) << (6 * i);
      if (part < LAST_BELOW || i == 4) {
        return sum;
      }
    }
  }
}
