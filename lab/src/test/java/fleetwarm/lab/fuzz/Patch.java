package fleetwarm.lab.fuzz;

import java.util.function.Consumer;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** An edit of the bytecode of the product's methods of one name. */
record Patch(String className, String method, Consumer<InsnList> edit) {
  /** Makes a void method do nothing when its first argument is of the given type. */
  static Patch ignoring(String className, String method, Class<?> argument) {
    return new Patch(
        className,
        method,
        code -> {
          LabelNode otherwise = new LabelNode();
          InsnList test = new InsnList();
          test.add(new VarInsnNode(Opcodes.ALOAD, 1));
          test.add(new TypeInsnNode(Opcodes.INSTANCEOF, Type.getInternalName(argument)));
          test.add(new JumpInsnNode(Opcodes.IFEQ, otherwise));
          test.add(new InsnNode(Opcodes.RETURN));
          test.add(otherwise);
          test.add(new FrameNode(Opcodes.F_SAME, 0, null, 0, null));
          test.add(new InsnNode(Opcodes.NOP));
          code.insert(test);
        });
  }

  /** Makes a void method without branches do nothing. */
  static Patch emptying(String className, String method) {
    return new Patch(
        className,
        method,
        code -> {
          code.insert(new FrameNode(Opcodes.F_SAME, 0, null, 0, null));
          code.insert(new InsnNode(Opcodes.RETURN));
        });
  }

  /** Makes every {@code equals} in a method say yes. */
  static Patch alwaysEqual(String className, String method) {
    return new Patch(
        className,
        method,
        code -> {
          for (AbstractInsnNode instruction : code.toArray()) {
            if (instruction instanceof MethodInsnNode call && call.name.equals("equals")) {
              code.insert(call, new InsnNode(Opcodes.ICONST_1));
              code.set(call, new InsnNode(Opcodes.POP2));
            }
          }
        });
  }

  /** Makes a void method call a static one before it returns. */
  static Patch thenCalling(String className, String method, Class<?> owner, String hook) {
    return new Patch(
        className,
        method,
        code -> {
          for (AbstractInsnNode instruction : code.toArray()) {
            if (instruction.getOpcode() == Opcodes.RETURN) {
              code.insertBefore(
                  instruction,
                  new MethodInsnNode(
                      Opcodes.INVOKESTATIC, Type.getInternalName(owner), hook, "()V"));
            }
          }
        });
  }
}
