import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;
import java.util.Arrays;

/** A profiler that is turned on at run time, and counts the calls of all that is not the JDK's. */
public class Weaver implements ClassFileTransformer, CodeTransform {
  static Instrumentation instrumentation;
  static int calls;

  public static void premain(String options, Instrumentation given) {
    instrumentation = given;
  }

  public static void count() {
    calls++;
  }

  static void turnOn(boolean forLoadedClasses) throws Exception {
    instrumentation.addTransformer(new Weaver(), true);
    if (forLoadedClasses) {
      instrumentation.retransformClasses(
          Arrays.stream(instrumentation.getAllLoadedClasses())
              .filter(type -> instrumentation.isModifiableClass(type))
              .filter(type -> !isOfTheJdk(type.getClassLoader()))
              .toArray(Class<?>[]::new));
    }
  }

  static boolean isOfTheJdk(ClassLoader loader) {
    return loader == null || loader == ClassLoader.getPlatformClassLoader();
  }

  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] bytes) {
    if (isOfTheJdk(loader) || name.equals("Weaver")) {
      return null;
    }
    var classes = ClassHierarchyResolver.ofClassLoading(loader);
    ClassFile files = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(classes));
    return files.transformClass(files.parse(bytes), ClassTransform.transformingMethodBodies(this));
  }

  @Override
  public void atStart(CodeBuilder code) {
    code.invokestatic(ClassDesc.of("Weaver"), "count", ConstantDescs.MTD_void);
  }

  @Override
  public void accept(CodeBuilder code, CodeElement element) {
    code.with(element);
  }
}
