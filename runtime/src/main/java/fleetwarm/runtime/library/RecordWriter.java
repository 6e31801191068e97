package fleetwarm.runtime.library;

import static org.objectweb.asm.Opcodes.*;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Type;

/** Writes a record's {@code equals}, {@code hashCode} or {@code toString} as a static routine. */
final class RecordWriter {
  private static final String BUILDER = "java/lang/StringBuilder";
  private static final String OBJECTS = "java/util/Objects";

  private final Site site;
  private final MethodVisitor code;
  private final List<Handle> components = new ArrayList<>();

  private RecordWriter(Site site, MethodVisitor code) {
    this.site = site;
    this.code = code;
    for (int i = 2; i < site.argumentCount(); i++) {
      components.add((Handle) site.argument(i));
    }
  }

  static byte[] write(Site site) {
    SiteWriter writer = new SiteWriter(site);
    RecordWriter record =
        new RecordWriter(site, writer.method(ACC_STATIC, Site.ENTRY, site.descriptor));
    switch (site.name) {
      case "equals" -> record.writeEquals();
      case "hashCode" -> record.writeHashCode();
      default -> record.writeToString();
    }
    SiteWriter.end(record.code, Type.getReturnType(site.descriptor));
    return writer.toByteArray();
  }

  /** Compares from the last component to the first, as the stock JVM does. */
  private void writeEquals() {
    Label same = new Label();
    Label different = new Label();
    code.visitVarInsn(ALOAD, 0);
    code.visitVarInsn(ALOAD, 1);
    code.visitJumpInsn(IF_ACMPEQ, same);
    code.visitVarInsn(ALOAD, 1);
    code.visitTypeInsn(INSTANCEOF, site.module.name);
    code.visitJumpInsn(IFEQ, different);
    for (int i = components.size() - 1; i >= 0; i--) {
      load(0, components.get(i));
      Primitive type = load(1, components.get(i));
      if (type == null) {
        call(OBJECTS, "equals", "(Ljava/lang/Object;Ljava/lang/Object;)Z");
        code.visitJumpInsn(IFEQ, different);
      } else if (type.compareTo(Primitive.INT) <= 0) {
        code.visitJumpInsn(IF_ICMPNE, different);
      } else {
        call(type.box, "compare", "(" + type.letter + type.letter + ")I");
        code.visitJumpInsn(IFNE, different);
      }
    }
    code.visitLabel(same);
    code.visitInsn(ICONST_1);
    code.visitInsn(IRETURN);
    code.visitLabel(different);
    code.visitInsn(ICONST_0);
  }

  private void writeHashCode() {
    code.visitInsn(ICONST_0);
    for (Handle component : components) {
      code.visitIntInsn(BIPUSH, 31);
      code.visitInsn(IMUL);
      Primitive type = load(0, component);
      if (type == null) {
        call(OBJECTS, "hashCode", "(Ljava/lang/Object;)I");
      } else if (type == Primitive.BOOLEAN || type.compareTo(Primitive.INT) > 0) {
        call(type.box, "hashCode", "(" + type.letter + ")I");
      }
      code.visitInsn(IADD);
    }
  }

  private void writeToString() {
    code.visitTypeInsn(NEW, BUILDER);
    code.visitInsn(DUP);
    code.visitMethodInsn(INVOKESPECIAL, BUILDER, "<init>", "()V", false);
    appendText(ClassNative.simpleName(site.module) + "[");
    String separator = "";
    for (Handle component : components) {
      appendText(separator + component.getName() + "=");
      Primitive type = load(0, component);
      append(
          type == null
              ? "Ljava/lang/Object;"
              : type == Primitive.BYTE || type == Primitive.SHORT ? "I" : component.getDesc());
      separator = ", ";
    }
    appendText("]");
    code.visitMethodInsn(INVOKEVIRTUAL, BUILDER, "toString", "()Ljava/lang/String;", false);
  }

  /** Pushes a component of the record in {@code slot}, and returns its type if it is primitive. */
  private @Nullable Primitive load(int slot, Handle component) {
    code.visitVarInsn(ALOAD, slot);
    code.visitFieldInsn(GETFIELD, component.getOwner(), component.getName(), component.getDesc());
    return Primitive.of(component.getDesc().charAt(0));
  }

  private void appendText(String text) {
    code.visitLdcInsn(text);
    append("Ljava/lang/String;");
  }

  private void append(String type) {
    code.visitMethodInsn(
        INVOKEVIRTUAL, BUILDER, "append", "(" + type + ")L" + BUILDER + ";", false);
  }

  private void call(String owner, String name, String descriptor) {
    code.visitMethodInsn(INVOKESTATIC, owner, name, descriptor, false);
  }
}
