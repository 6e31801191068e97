package fleetwarm.hotspot.secrets;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;

import java.util.function.Consumer;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/** Writes a class, as an expression engine or a weaver would. */
final class Rule {
  private final ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_FRAMES);

  Rule(String name) {
    this(name, "java/lang/Object", Opcodes.V17);
  }

  Rule(String name, String superclass, int version) {
    writer.visit(version, ACC_PUBLIC, name, null, superclass, null);
  }

  /** Adds a static method without parameters or result. The code may leave values on the stack. */
  Rule method(String name, Consumer<MethodVisitor> code) {
    MethodVisitor method = writer.visitMethod(ACC_STATIC, name, "()V", null, null);
    code.accept(method);
    method.visitInsn(Opcodes.RETURN);
    method.visitMaxs(0, 0);
    return this;
  }

  Rule loading(String name, Object literal) {
    return method(name, code -> code.visitLdcInsn(literal));
  }

  Rule constant(String name, Integer value) {
    writer.visitField(ACC_PUBLIC | ACC_STATIC | ACC_FINAL, name, "I", null, value);
    return this;
  }

  byte[] bytes() {
    return writer.toByteArray();
  }
}
