import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.instrument.ClassDefinition;
import java.lang.instrument.Instrumentation;

/** An agent that makes String.equals throw for a forbidden string, as a taint tracker might. */
public class Spy {
  public static void premain(String options, Instrumentation instrumentation) throws Exception {
    byte[] old = String.class.getResourceAsStream("String.class").readAllBytes();
    ClassDesc error = ClassDesc.of("java.lang.SecurityException");
    CodeTransform check =
        new CodeTransform() {
          @Override
          public void atStart(CodeBuilder code) {
            Label allowed = code.newLabel();
            code.aload(0)
                .ldc("forbidden")
                .if_acmpne(allowed)
                .new_(error)
                .dup()
                .invokespecial(error, "<init>", ConstantDescs.MTD_void)
                .athrow()
                .labelBinding(allowed);
          }

          @Override
          public void accept(CodeBuilder code, CodeElement element) {
            code.with(element);
          }
        };
    byte[] changed =
        ClassFile.of()
            .transformClass(
                ClassFile.of().parse(old),
                ClassTransform.transformingMethodBodies(
                    m -> m.methodName().equalsString("equals"), check));
    instrumentation.redefineClasses(new ClassDefinition(String.class, changed));
  }
}
