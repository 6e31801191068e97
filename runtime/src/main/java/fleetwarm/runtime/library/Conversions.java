package fleetwarm.runtime.library;

import static org.objectweb.asm.Opcodes.*;

import org.jspecify.annotations.Nullable;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Type;

/** Writes the casts, boxing, unboxing and widening between a lambda's types and its target's. */
final class Conversions {
  private Conversions() {}

  /** Checks a reference against another reference type. It leaves primitives alone. */
  static void cast(MethodVisitor code, Type from, Type to) {
    if (primitive(from) == null
        && primitive(to) == null
        && !from.equals(to)
        && !to.getInternalName().equals(SiteWriter.OBJECT)) {
      code.visitTypeInsn(CHECKCAST, to.getInternalName());
    }
  }

  /** Converts the value on the stack if at least one of the types is primitive. */
  static void convert(MethodVisitor code, Type from, Type to) {
    Primitive source = primitive(from);
    Primitive target = primitive(to);
    if (source != null && target != null) {
      widen(code, source, target);
    } else if (source != null) {
      code.visitMethodInsn(
          INVOKESTATIC,
          source.box,
          "valueOf",
          "(" + source.letter + ")L" + source.box + ";",
          false);
    } else if (target != null) {
      Primitive boxed = Primitive.ofBox(from.getInternalName());
      Primitive read = boxed != null ? boxed : target;
      String owner =
          read == Primitive.BOOLEAN || read == Primitive.CHAR || boxed != null
              ? read.box
              : "java/lang/Number";
      cast(code, from, Type.getObjectType(owner));
      code.visitMethodInsn(
          INVOKEVIRTUAL, owner, read.type.getName() + "Value", "()" + read.letter, false);
      widen(code, read, target);
    }
  }

  private static void widen(MethodVisitor code, Primitive from, Primitive to) {
    int opcode =
        switch (to) {
          case LONG -> I2L;
          case FLOAT -> from == Primitive.LONG ? L2F : I2F;
          case DOUBLE -> from == Primitive.LONG ? L2D : from == Primitive.FLOAT ? F2D : I2D;
          default -> NOP;
        };
    if (from != to && opcode != NOP) {
      code.visitInsn(opcode);
    }
  }

  static @Nullable Primitive primitive(Type type) {
    return Primitive.of(type.getDescriptor().charAt(0));
  }
}
