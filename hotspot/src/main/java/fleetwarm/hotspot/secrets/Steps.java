package fleetwarm.hotspot.secrets;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.MultiANewArrayInsnNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * What stays of instructions when a weaver copies them into another method. It moves their locals
 * and their targets, and makes jumps of their returns.
 */
final class Steps {
  private Steps() {}

  /** A method's instructions, but for its returns, its plain jumps and those that do nothing. */
  static List<AbstractInsnNode> of(MethodNode method) {
    List<AbstractInsnNode> steps = new ArrayList<>();
    for (AbstractInsnNode step : method.instructions) {
      int opcode = step.getOpcode();
      boolean returns = opcode >= Opcodes.IRETURN && opcode <= Opcodes.RETURN;
      if (opcode > Opcodes.NOP && opcode != Opcodes.GOTO && !returns) {
        steps.add(step);
      }
    }
    return steps;
  }

  /** For each step, a digest of its opcode and of each operand that is no local and no target. */
  static int[] digests(List<AbstractInsnNode> steps) {
    int[] digests = new int[steps.size()];
    for (int i = 0; i < digests.length; i++) {
      digests[i] = (int) Advice.digest(steps.get(i).getOpcode() + " " + operandsOf(steps.get(i)));
    }
    return digests;
  }

  private static String operandsOf(AbstractInsnNode step) {
    if (step instanceof MethodInsnNode call) {
      return call.owner + "." + call.name + call.desc;
    } else if (step instanceof FieldInsnNode field) {
      return field.owner + "." + field.name + ":" + field.desc;
    } else if (step instanceof TypeInsnNode type) {
      return type.desc;
    } else if (step instanceof LdcInsnNode load) {
      return load.cst.getClass().getName() + " " + load.cst;
    } else if (step instanceof IntInsnNode number) {
      return Integer.toString(number.operand);
    } else if (step instanceof IincInsnNode increment) {
      return Integer.toString(increment.incr);
    } else if (step instanceof InvokeDynamicInsnNode site) {
      return site.name + site.desc + site.bsm + Arrays.toString(site.bsmArgs);
    } else if (step instanceof TableSwitchInsnNode table) {
      return table.min + " " + table.max;
    } else if (step instanceof LookupSwitchInsnNode lookup) {
      return lookup.keys.toString();
    }
    return step instanceof MultiANewArrayInsnNode array ? array.desc + array.dims : "";
  }
}
