import static java.lang.constant.ConstantDescs.*;

import java.lang.classfile.ClassFile;
import java.lang.classfile.Label;
import java.lang.classfile.instruction.DiscontinuedInstruction.JsrInstruction;
import java.lang.classfile.instruction.DiscontinuedInstruction.RetInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Writes a class as compilers up to Java 1.4 did: "finally" is a subroutine, and one local holds a
 * number at one call of it and a reference at the other.
 */
public class MakeOld {
  public static void main(String[] args) throws Exception {
    byte[] bytes =
        ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS)
            .build(
                ClassDesc.of("Old"),
                type -> {
                  type.withVersion(48, 0).withFlags(ClassFile.ACC_PUBLIC | ClassFile.ACC_SUPER);
                  for (int i = 0; i < 8; i++) {
                    type.withMethodBody(
                        "fee" + i,
                        MethodTypeDesc.of(CD_int, CD_int),
                        ClassFile.ACC_PUBLIC | ClassFile.ACC_STATIC,
                        code -> {
                          Label odd = code.newLabel();
                          Label cleanUp = code.newLabel();
                          code.iload(0).iconst_1().iand().ifne(odd);
                          code.iload(0)
                              .iconst_3()
                              .imul()
                              .istore(1)
                              .with(JsrInstruction.of(cleanUp))
                              .iload(1)
                              .ireturn();
                          code.labelBinding(odd)
                              .ldc("odd")
                              .astore(1)
                              .with(JsrInstruction.of(cleanUp));
                          code.aload(1)
                              .invokevirtual(CD_String, "length", MethodTypeDesc.of(CD_int))
                              .ireturn();
                          code.labelBinding(cleanUp).astore(3).with(RetInstruction.of(3));
                        });
                  }
                });
    Files.createDirectories(Path.of(args[0]));
    Files.write(Path.of(args[0], "Old.class"), bytes);
  }
}
