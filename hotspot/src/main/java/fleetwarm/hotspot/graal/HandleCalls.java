package fleetwarm.hotspot.graal;

import jdk.graal.compiler.nodes.ValueNode;
import jdk.graal.compiler.nodes.graphbuilderconf.GraphBuilderContext;
import jdk.graal.compiler.nodes.graphbuilderconf.NodePlugin;
import jdk.vm.ci.meta.JavaKind;
import jdk.vm.ci.meta.ResolvedJavaMethod;

/**
 * Method handles count which way their tests go, in an array that compiled code is meant to read
 * once and leave alone. An instance's counts are its own, so this leaves them out.
 */
final class HandleCalls implements NodePlugin {
  @Override
  public boolean handleInvoke(
      GraphBuilderContext parser, ResolvedJavaMethod method, ValueNode[] arguments) {
    if (!method.getName().equals("profileBoolean")
        || !method.getDeclaringClass().getName().equals("Ljava/lang/invoke/MethodHandleImpl;")) {
      return false;
    }
    parser.push(JavaKind.Boolean, arguments[0]);
    return true;
  }
}
