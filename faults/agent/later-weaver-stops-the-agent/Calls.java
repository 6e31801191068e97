import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;

/** An agent that counts the calls of all methods outside the JDK, or outside fleetwarm too. */
public class Calls implements ClassFileTransformer, CodeTransform {
  static long count;
  static String spared;

  public static void premain(String option, Instrumentation instrumentation) {
    spared = option;
    instrumentation.addTransformer(new Calls());
  }

  public static void count() {
    count++;
  }

  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] file) {
    if (loader == null || loader == ClassLoader.getPlatformClassLoader()) {
      return null;
    }
    // Woven methods are not shared, and this one is to show that code came.
    if (name.equals("Tally") || (spared != null && name.startsWith(spared))) {
      return null;
    }
    ClassFile files = ClassFile.of();
    return files.transformClass(files.parse(file), ClassTransform.transformingMethodBodies(this));
  }

  @Override
  public void atStart(CodeBuilder code) {
    code.invokestatic(ClassDesc.of("Calls"), "count", ConstantDescs.MTD_void);
  }

  @Override
  public void accept(CodeBuilder code, CodeElement element) {
    code.with(element);
  }
}
