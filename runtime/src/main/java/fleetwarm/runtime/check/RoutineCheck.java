package fleetwarm.runtime.check;

import static org.objectweb.asm.Opcodes.*;

import fleetwarm.runtime.model.Field;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.LinkException;
import fleetwarm.runtime.model.Resolver;
import fleetwarm.runtime.model.Routine;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Type;

/** Resolves each name in one routine's instructions. */
final class RoutineCheck extends MethodVisitor {
  private static final String CLASS = "java/lang/Class";

  private final ClassCheck owner;
  private final GuestModule user;
  private final String place;

  // What the arguments of a reflective call seem to be.
  private String lastLiteral = "";
  private boolean lastArrayFilled;

  RoutineCheck(ClassCheck owner, String place) {
    super(ASM9);
    this.owner = owner;
    this.user = owner.user();
    this.place = place;
  }

  @Override
  public void visitInsn(int opcode) {
    lastArrayFilled |= opcode == AASTORE;
  }

  @Override
  public void visitTypeInsn(int opcode, String type) {
    lastArrayFilled &= opcode != ANEWARRAY;
    owner.attempt(
        place,
        () -> {
          GuestModule named = Resolver.type(user, type);
          require(opcode != NEW || !named.is(ACC_ABSTRACT), "the class " + named + " is abstract");
        });
  }

  @Override
  public void visitMultiANewArrayInsn(String descriptor, int dimensions) {
    visitTypeInsn(MULTIANEWARRAY, descriptor);
  }

  @Override
  public void visitLdcInsn(Object value) {
    if (value instanceof Type type) {
      visitTypeInsn(LDC, type.getInternalName());
    } else if (value instanceof String text) {
      lastLiteral = text.replace('.', '/');
    }
  }

  @Override
  public void visitFieldInsn(int opcode, String type, String name, String descriptor) {
    owner.attempt(
        place,
        () -> {
          Field field = Resolver.field(user, Resolver.type(user, type), name, descriptor);
          requireStatic(opcode <= PUTSTATIC, field.isStatic(), "the field " + field);
          boolean write = opcode == PUTSTATIC || opcode == PUTFIELD;
          require(!write || !field.refusesWritesFrom(user), "the field " + field + " is final");
        });
  }

  @Override
  public void visitMethodInsn(
      int opcode, String type, String name, String descriptor, boolean inInterface) {
    owner.attempt(
        place,
        () -> {
          Routine routine =
              Resolver.method(user, Resolver.type(user, type), name, descriptor, inInterface);
          requireStatic(opcode == INVOKESTATIC, routine.isStatic(), "the method " + routine);
          if (type.equals(CLASS)) {
            checkReflection(name);
          }
        });
  }

  @Override
  public void visitInvokeDynamicInsn(
      String name, String descriptor, Handle bootstrap, Object... arguments) {
    Type result = Type.getReturnType(descriptor);
    if (result.getSort() == Type.OBJECT) {
      visitTypeInsn(INVOKEDYNAMIC, result.getInternalName());
    }
    for (Object argument : arguments) {
      if (argument instanceof Handle to && to.getTag() >= H_INVOKEVIRTUAL) {
        int opcode = to.getTag() == H_INVOKESTATIC ? INVOKESTATIC : INVOKEVIRTUAL;
        visitMethodInsn(opcode, to.getOwner(), to.getName(), to.getDesc(), to.isInterface());
      }
    }
  }

  private void checkReflection(String name) {
    if (name.equals("forName") && owner.modules.library.stockHas(lastLiteral)) {
      owner.modules.require(lastLiteral);
    } else if (name.equals("getDeclaredConstructor") && lastArrayFilled) {
      throw LinkException.unsupported(
          "the method java.lang.Class.getDeclaredConstructor with parameter types");
    }
  }

  private static void requireStatic(boolean wanted, boolean actual, String member) {
    require(wanted == actual, member + (actual ? " is static" : " is not static"));
  }

  private static void require(boolean fits, String problem) {
    if (!fits) {
      throw new LinkException("IncompatibleClassChangeError", problem);
    }
  }
}
