package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;

/**
 * A checksum of a class's bytes that is cheap enough for the thread which defines the class. It
 * tells two versions of a class apart, unless somebody has made them collide.
 */
public final class ClassSum {
  /** In place of a sum. */
  public static final long UNKNOWN = 0;

  /** Takes an address and a length. */
  static final long FUNCTION = function();

  private static final int TURN_BITS = 23;

  private ClassSum() {}

  public static long of(byte[] bytes) {
    long copy = Raw.allocate(bytes.length + 1L);
    Raw.put(copy, bytes);
    long sum = Native.call(FUNCTION, copy, bytes.length, 0);
    Raw.UNSAFE.freeMemory(copy);
    return sum;
  }

  private static long function() {
    Procedure p = new Procedure();
    Word at = p.argument(0);
    Word end = p.add(at, p.argument(1));
    Word sum = p.variable(p.argument(1));
    for (int step : new int[] {Long.BYTES, 1}) {
      Label done = p.label();
      Label next = p.here();
      Word after = p.add(at, step);
      p.jumpIf(end, Test.BELOW, after, done);
      Word turned = p.or(p.shift(sum, TURN_BITS), p.shift(sum, TURN_BITS - Long.SIZE));
      p.set(sum, p.add(p.add(turned, p.shift(turned, 3)), p.load(at, 0, step)));
      p.set(at, after);
      p.jump(next);
      p.mark(done);
    }
    p.give(sum);
    return p.finish();
  }
}
