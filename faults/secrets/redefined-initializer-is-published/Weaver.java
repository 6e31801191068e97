import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;

/** Puts a setting in place of Vault's placeholder, and may then reset the class, as agents can. */
public class Weaver implements ClassFileTransformer {
  static final Weaver WEAVER = new Weaver();
  static Instrumentation instrumentation;

  public static void premain(String options, Instrumentation given) {
    instrumentation = given;
    given.addTransformer(WEAVER, true);
  }

  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] bytes) {
    if (!"Vault".equals(name)) {
      return null;
    }
    return ClassFile.of()
        .transformClass(
            ClassFile.of().parse(bytes),
            ClassTransform.transformingMethodBodies(
                (code, part) -> {
                  if (part instanceof ConstantInstruction constant
                      && "0".equals(constant.constantValue())) {
                    code.ldc(System.getenv("PIN"));
                  } else {
                    code.with(part);
                  }
                }));
  }

  public static void main(String[] args) throws Exception {
    long sum = Vault.sign(0);
    if (args[0].equals("reset")) {
      instrumentation.removeTransformer(WEAVER);
      instrumentation.retransformClasses(Vault.class);
    }
    for (int i = 0; i < 200_000; i++) {
      sum += Vault.sign(i);
      if (i % 20_000 == 0) {
        Thread.sleep(100);
      }
    }
    System.out.println(sum != 0);
  }
}
