package fleetwarm.hotspot.secrets;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.ConstantDynamic;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Collects all that the instructions of methods say apart from their opcodes. */
final class Literals extends MethodVisitor {
  /** Below the digits and the letters, so that counting cannot spell a text. */
  private static final int MOST_COUNTED = 32;

  final Set<Number> numbers = new HashSet<>();
  final Set<String> strings = new HashSet<>();
  final Set<String> classNames = new HashSet<>();
  final Set<String> descriptors = new HashSet<>();
  final List<Handle> members = new ArrayList<>();

  private int mostCases;
  private boolean fillsPrimitives;

  Literals() {
    super(Opcodes.ASM9);
  }

  /**
   * Leaves out the numbers that tell only the shape of the code: -1, 0, 1, and those that count on
   * from there without a gap, as the places of arguments and the results of a switch do.
   */
  Set<Number> tellingNumbers() {
    Set<Number> telling = new HashSet<>(numbers);
    telling.removeAll(Set.of(-1, 0, 1, -1L, 0L, 1L, 0f, 1f, 0d, 1d));
    int most = fillsPrimitives ? 1 : Math.max(MOST_COUNTED, mostCases);
    for (int next = 2; next <= most && telling.contains(next); next++) {
      telling.remove(next);
    }
    return telling;
  }

  @Override
  public void visitInsn(int opcode) {
    if (opcode >= Opcodes.ICONST_M1 && opcode <= Opcodes.ICONST_5) {
      numbers.add(opcode - Opcodes.ICONST_0);
    } else if (opcode == Opcodes.FCONST_2) {
      numbers.add(2f);
    }
    fillsPrimitives |=
        opcode >= Opcodes.IASTORE && opcode <= Opcodes.SASTORE && opcode != Opcodes.AASTORE;
  }

  @Override
  public void visitIntInsn(int opcode, int operand) {
    if (opcode != Opcodes.NEWARRAY) {
      numbers.add(operand);
    }
  }

  @Override
  public void visitIincInsn(int local, int increment) {
    numbers.add(increment);
  }

  @Override
  public void visitTableSwitchInsn(int min, int max, Label otherwise, Label... cases) {
    boolean countsCases = min == 0 || min == 1;
    for (int i = 0; i < cases.length; i++) {
      countsCases &= !cases[i].equals(otherwise);
    }
    if (countsCases) {
      mostCases = Math.max(mostCases, cases.length);
      return;
    }
    for (int i = 0; i < cases.length; i++) {
      if (!cases[i].equals(otherwise)) {
        numbers.add(min + i);
      }
    }
  }

  @Override
  public void visitLookupSwitchInsn(Label otherwise, int[] keys, Label[] cases) {
    for (int key : keys) {
      numbers.add(key);
    }
  }

  @Override
  public void visitTypeInsn(int opcode, String type) {
    (type.startsWith("[") ? descriptors : classNames).add(type);
  }

  @Override
  public void visitMultiANewArrayInsn(String descriptor, int dimensions) {
    descriptors.add(descriptor);
  }

  @Override
  public void visitTryCatchBlock(Label start, Label end, Label handler, String type) {
    if (type != null) {
      classNames.add(type);
    }
  }

  @Override
  public void visitFieldInsn(int opcode, String owner, String name, String descriptor) {
    visitMethodInsn(opcode, owner, name, descriptor, false);
  }

  @Override
  public void visitMethodInsn(
      int opcode, String owner, String name, String descriptor, boolean isInterface) {
    visitTypeInsn(opcode, owner);
    descriptors.add(descriptor);
    members.add(new Handle(0, owner, name, descriptor, isInterface));
  }

  @Override
  public void visitInvokeDynamicInsn(
      String name, String descriptor, Handle bootstrap, Object... arguments) {
    strings.add(name);
    descriptors.add(descriptor);
    visitLdcInsn(bootstrap);
    for (Object argument : arguments) {
      visitLdcInsn(argument);
    }
  }

  @Override
  public void visitLdcInsn(Object constant) {
    if (constant instanceof Number number) {
      numbers.add(number);
    } else if (constant instanceof Type type) {
      descriptors.add(type.getDescriptor());
    } else if (constant instanceof Handle handle) {
      visitFieldInsn(0, handle.getOwner(), handle.getName(), handle.getDesc());
    } else if (constant instanceof ConstantDynamic dynamic) {
      Object[] arguments = new Object[dynamic.getBootstrapMethodArgumentCount()];
      for (int i = 0; i < arguments.length; i++) {
        arguments[i] = dynamic.getBootstrapMethodArgument(i);
      }
      visitInvokeDynamicInsn(
          dynamic.getName(), dynamic.getDescriptor(), dynamic.getBootstrapMethod(), arguments);
    } else {
      strings.add((String) constant);
    }
  }
}
