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
  @Override
  public String apply(String name) {
    long value = find(name);
    return value == 0 ? "" : Raw.text(value);
  }

  /** Whether the variable is set, if only to the empty string. */
  public static boolean has(String name) {
    return find(name) != 0;
  }

  private static long find(String name) {
    long text = Raw.allocate(name);
    try {
      return Native.call(Native.function("getenv"), text, 0, 0);
    } finally {
      UNSAFE.freeMemory(text);
    }
  }
}
