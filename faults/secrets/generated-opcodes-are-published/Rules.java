import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.function.IntBinaryOperator;

/** Compiles a secret rule of operators alone, as a new class or in place of one of the build's. */
public class Rules {
  static IntBinaryOperator rule;

  static int apply(int amount, int limit) {
    return rule.applyAsInt(amount, limit);
  }

  static void compile(CodeBuilder code) {
    code.iload(1);
    for (char operator : System.getenv("RULE").toCharArray()) {
      code.iload(2);
      if (operator == '*') {
        code.imul();
      } else {
        code.ixor();
      }
    }
    code.ireturn();
  }

  static byte[] generate(String name) {
    MethodTypeDesc plain = ConstantDescs.MTD_void;
    return ClassFile.of()
        .build(
            ClassDesc.of(name),
            type ->
                type.withInterfaceSymbols(ClassDesc.of(IntBinaryOperator.class.getName()))
                    .withMethodBody(
                        "<init>",
                        plain,
                        ClassFile.ACC_PUBLIC,
                        code ->
                            code.aload(0)
                                .invokespecial(ConstantDescs.CD_Object, "<init>", plain)
                                .return_())
                    .withMethodBody(
                        "applyAsInt",
                        MethodTypeDesc.ofDescriptor("(II)I"),
                        ClassFile.ACC_PUBLIC,
                        Rules::compile));
  }

  public static void main(String[] args) throws Exception {
    Class<?> type = MethodHandles.lookup().defineClass(generate(args[0]));
    rule = (IntBinaryOperator) type.getConstructor().newInstance();
    for (int i = 0; i < 200_000; i++) {
      apply(i, 7);
    }
  }
}

class Woven implements IntBinaryOperator {
  public Woven() {}

  @Override
  public int applyAsInt(int amount, int limit) {
    return amount;
  }
}
