package fleetwarm.runtime.library;

import fleetwarm.runtime.code.Arithmetic;
import fleetwarm.runtime.code.NaNs;
import fleetwarm.runtime.model.Frame;
import fleetwarm.runtime.model.Native;
import java.util.Set;

/**
 * Frequent members of {@code Math} whose last bit depends on the machine, so nothing folds them.
 */
final class InexactMath implements Native {
  private static final Set<String> NAMES =
      Set.of("sin", "cos", "tan", "exp", "log", "log10", "pow");

  private final String name;

  InexactMath(String name) {
    this.name = name;
  }

  static boolean has(String name) {
    return NAMES.contains(name);
  }

  @Override
  public long call(Frame frame) {
    double x = Arithmetic.asDouble(frame.prims[0]);
    long second = frame.prims[name.equals("pow") ? 2 : 0];
    return NaNs.settle(
        switch (name) {
          case "sin" -> Math.sin(x);
          case "cos" -> Math.cos(x);
          case "tan" -> Math.tan(x);
          case "exp" -> Math.exp(x);
          case "log" -> Math.log(x);
          case "log10" -> Math.log10(x);
          default -> Math.pow(x, Arithmetic.asDouble(second));
        },
        frame.prims[0],
        second);
  }
}
