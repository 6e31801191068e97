package fleetwarm.hotspot.wire;

import java.security.spec.NamedParameterSpec;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import sun.security.ec.XECOperations;
import sun.security.ec.XECParameters;

/** The JDK's X25519, without its provider. */
final class X25519 implements Function<String, IllegalStateException> {
  private X25519() {}

  /** Returns null if the point is of small order. */
  static byte @Nullable [] multiply(byte[] scalar, byte[] point) {
    XECParameters curve = XECParameters.get(new X25519(), NamedParameterSpec.X25519);
    byte[] product = new XECOperations(curve).encodedPointMultiply(scalar.clone(), point.clone());
    int bits = 0;
    for (byte each : product) {
      bits |= each;
    }
    return bits == 0 ? null : product;
  }

  /** What to throw if the JDK lacks the curve. */
  @Override
  public IllegalStateException apply(String why) {
    return new IllegalStateException(why);
  }
}
