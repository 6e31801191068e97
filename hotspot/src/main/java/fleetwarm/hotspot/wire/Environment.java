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
    long text = Raw.allocate(name);
    try {
      long value = Native.call(Native.function("getenv"), text, 0, 0);
      return value == 0 ? "" : Raw.text(value);
    } finally {
      UNSAFE.freeMemory(text);
    }
  }
}
