package fleetwarm.hotspot.graal;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import jdk.graal.compiler.core.common.spi.ForeignCallSignature;
import jdk.graal.compiler.nodes.ValueNode;
import jdk.graal.compiler.nodes.calc.MulNode;
import jdk.graal.compiler.nodes.extended.ForeignCallNode;
import jdk.graal.compiler.nodes.graphbuilderconf.GraphBuilderContext;
import jdk.graal.compiler.nodes.graphbuilderconf.NodePlugin;
import jdk.graal.compiler.replacements.nodes.BinaryMathIntrinsicNode.BinaryOperation;
import jdk.graal.compiler.replacements.nodes.UnaryMathIntrinsicNode.UnaryOperation;
import jdk.vm.ci.meta.JavaConstant;
import jdk.vm.ci.meta.JavaKind;
import jdk.vm.ci.meta.ResolvedJavaMethod;
import org.jspecify.annotations.Nullable;

/**
 * Calls the stubs for {@link Math}'s inexact functions as they stand. Graal would first simplify,
 * and {@code 1 / x} is not what the interpreter gives for {@code pow(x, -1)}. It would also read
 * the annotations of the method that it compiles, which can run the guest's initializers.
 */
final class MathCalls implements NodePlugin {
  private static final Map<String, ForeignCallSignature> STUBS = new HashMap<>();

  static {
    STUBS.put("pow", BinaryOperation.POW.foreignCallSignature);
    for (UnaryOperation function : UnaryOperation.values()) {
      STUBS.put(function.name().toLowerCase(Locale.ROOT), function.foreignCallSignature);
    }
  }

  /** Null for any other method. One that has a stub must not be inlined past this plugin. */
  static @Nullable ForeignCallSignature stubOf(ResolvedJavaMethod method) {
    return method.getDeclaringClass().getName().equals("Ljava/lang/Math;")
        ? STUBS.get(method.getName())
        : null;
  }

  @Override
  public boolean handleInvoke(
      GraphBuilderContext parser, ResolvedJavaMethod method, ValueNode[] arguments) {
    ForeignCallSignature stub = stubOf(method);
    // For constants, Graal calls the function itself.
    if (stub == null || Arrays.stream(arguments).allMatch(ValueNode::isConstant)) {
      return false;
    }
    // A square is exact in the interpreter too.
    boolean square =
        arguments.length == 2 && JavaConstant.forDouble(2).equals(arguments[1].asJavaConstant());
    parser.addPush(
        JavaKind.Double,
        square
            ? new MulNode(arguments[0], arguments[0])
            : new ForeignCallNode(parser.getForeignCalls(), stub, arguments));
    return true;
  }
}
