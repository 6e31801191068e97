package fleetwarm.hotspot.wire;

import static fleetwarm.hotspot.machine.Raw.UNSAFE;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;
import java.util.function.UnaryOperator;

/**
 * Gives an environment variable's value, or the empty string. {@code System.getenv} would read
 * {@code jdk.lang.Process.launchMechanism}.
 */
public final class Environment implements UnaryOperator<String> {
  private static final String WRAPPER = "_fleetwarm";

  /**
   * Before anyone has read the environment, turns each {@code _fleetwarm1=a.b=c} into {@code
   * a.b=c}. So the launcher hands on a name that its shell would drop, if it has no other way.
   */
  public static void unwrap() {
    long entry;
    for (long at = Raw.word(Native.function("environ"));
        at != 0 && (entry = Raw.word(at)) != 0;
        at += Long.BYTES) {
      String text = Raw.u1(entry) == '_' ? Raw.text(entry) : "";
      int end = WRAPPER.length();
      while (end < text.length() && text.charAt(end) >= '0' && text.charAt(end) <= '9') {
        end++;
      }
      if (text.startsWith(WRAPPER) && end > WRAPPER.length() && text.startsWith("=", end)) {
        // In place, so that /proc shows it too.
        long to = entry;
        for (long from = entry + end + 1; Raw.u1(from) != 0; ) {
          UNSAFE.putByte(to++, (byte) Raw.u1(from++));
        }
        UNSAFE.setMemory(to, end + 1L, (byte) 0);
      }
    }
  }

  @Override
  public String apply(String name) {
    long text = Raw.allocate(name);
    try {
      long value = Native.call(Native.function("getenv"), text, 0, 0);
      return value == 0 ? "" : Raw.text(value);
    } finally {
      UNSAFE.freeMemory(text);
    }
  }
}
