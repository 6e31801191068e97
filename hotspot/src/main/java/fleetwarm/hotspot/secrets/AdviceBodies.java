package fleetwarm.hotspot.secrets;

import fleetwarm.hotspot.vm.LongMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.AnnotationNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * The methods in the agents' jars that Byte Buddy copies into others, as digests of {@link Steps}.
 */
final class AdviceBodies {
  private final LongMap<List<int[]>> byFirstStep = new LongMap<>();

  AdviceBodies(List<Jar> agents) {
    for (Jar agent : agents) {
      try {
        for (String name : agent.names()) {
          byte[] bytes = Advice.isCopiedFrom(name) ? agent.read(name) : null;
          for (MethodNode method :
              bytes == null ? List.<MethodNode>of() : new ParsedClass(bytes).decode()) {
            if (isAdvice(method)) {
              add(method);
            }
          }
        }
      } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException e) {
        // The rest of a damaged jar vouches for nothing.
      }
    }
  }

  private static boolean isAdvice(MethodNode method) {
    for (AnnotationNode mark :
        method.visibleAnnotations == null ? List.<AnnotationNode>of() : method.visibleAnnotations) {
      if (mark.desc.endsWith("/Advice$OnMethodEnter;")
          || mark.desc.endsWith("/Advice$OnMethodExit;")) {
        return !takesASetting(method, mark.desc.substring(0, mark.desc.lastIndexOf('$') + 1));
      }
    }
    return false;
  }

  /**
   * Tells whether a parameter has annotations, but none of Byte Buddy's. The agent then says at run
   * time what stands in its place, which may look like wiring: a zero, a class or a field.
   */
  private static boolean takesASetting(MethodNode advice, String byteBuddys) {
    List<AnnotationNode>[] parameters = advice.visibleParameterAnnotations;
    for (int i = 0; parameters != null && i < parameters.length; i++) {
      boolean isBound = parameters[i] == null;
      for (int at = 0; !isBound && at < parameters[i].size(); at++) {
        isBound = parameters[i].get(at).desc.startsWith(byteBuddys);
      }
      if (!isBound) {
        return true;
      }
    }
    return false;
  }

  private void add(MethodNode method) {
    List<AbstractInsnNode> copied = new ArrayList<>();
    boolean acts = false;
    for (AbstractInsnNode step : Steps.of(method)) {
      if (!Wiring.standsForWiring(step)) {
        copied.add(step);
        acts |= step instanceof MethodInsnNode || step.getOpcode() == Opcodes.PUTSTATIC;
      }
    }
    int[] body = Steps.digests(copied);
    // A body that only gives a value, such as true, would vouch for a setting with that value.
    if (acts) {
      List<int[]> alike = new ArrayList<>(startingWith(body[0]));
      alike.add(body);
      byFirstStep.put(body[0], alike);
    }
  }

  List<int[]> startingWith(int step) {
    List<int[]> bodies = byFirstStep.get(step);
    return bodies == null ? List.of() : bodies;
  }
}
