package fleetwarm.runtime.library;

import static org.objectweb.asm.Opcodes.*;

import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Type;

/** Writes the class of a site. Nothing verifies it, so it has no stack map frames. */
final class SiteWriter {
  static final String OBJECT = "java/lang/Object";

  final String name;

  private final ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);

  SiteWriter(Site site, String... interfaces) {
    name = site.className();
    // For a version that needs frames, ASM would compute stack sizes from them.
    writer.visit(V1_5, ACC_FINAL | ACC_SYNTHETIC, name, null, OBJECT, interfaces);
  }

  void field(int access, String fieldName, String descriptor) {
    writer.visitField(access, fieldName, descriptor, null, null);
  }

  MethodVisitor method(int access, String methodName, String descriptor) {
    return writer.visitMethod(access, methodName, descriptor, null, null);
  }

  /** Ends a method by returning the value on its stack. */
  static void end(MethodVisitor code, Type result) {
    code.visitInsn(result.getOpcode(IRETURN));
    code.visitMaxs(0, 0);
  }

  byte[] toByteArray() {
    return writer.toByteArray();
  }
}
