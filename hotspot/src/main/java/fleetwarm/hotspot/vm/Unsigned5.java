package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;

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

  /** Reads one at an address, and moves that on. */
  public static Word next(Procedure p, Word at) {
    Label done = p.label();
    Word sum = p.variable(Word.ZERO);
    for (int i = 0; i <= 4; i++) {
      Word part = p.load(at, 0, 1);
      p.set(at, p.add(at, 1));
      p.set(sum, p.add(sum, p.shift(p.add(part, -1), 6 * i)));
      p.jumpIf(part, Test.BELOW, Word.of(LAST_BELOW), done);
    }
    p.mark(done);
    return sum;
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
