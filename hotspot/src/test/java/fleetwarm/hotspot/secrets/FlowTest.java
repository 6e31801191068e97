package fleetwarm.hotspot.secrets;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

final class FlowTest implements Opcodes {
  @Test
  void tableForASwitchOnALargeEnum_takesLittleHeap() {
    KnownFiles files = new KnownFiles();
    Class<?> table = files.define(switchTable(300), null);
    Provenance provenance = new Publicity(files, List.of("plug.*")).provenance();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    assertThat(Flow.of(table, "<clinit>", "()V", provenance)).isNotNull();

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(100 << 20);
  }

  /** As javac makes it: each constant has a handler that stores its exception and goes on. */
  private static byte[] switchTable(int constants) {
    ClassWriter file = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    file.visit(V1_5, ACC_SUPER, "plug/Table", null, "java/lang/Object", null);
    MethodVisitor code = file.visitMethod(ACC_STATIC, "<clinit>", "()V", null, null);
    for (int i = 0; i < constants; i++) {
      Label start = new Label();
      Label end = new Label();
      Label handler = new Label();
      Label next = new Label();
      code.visitTryCatchBlock(start, end, handler, "java/lang/NoSuchFieldError");
      code.visitLabel(start);
      code.visitFieldInsn(GETSTATIC, "plug/Kind", "K" + i, "Lplug/Kind;");
      code.visitInsn(POP);
      code.visitLabel(end);
      code.visitJumpInsn(GOTO, next);
      code.visitLabel(handler);
      code.visitVarInsn(ASTORE, 0);
      code.visitLabel(next);
    }
    code.visitInsn(RETURN);
    code.visitMaxs(0, 0);
    return file.toByteArray();
  }
}
