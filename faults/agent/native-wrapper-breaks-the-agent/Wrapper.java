import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassElement;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.reflect.AccessFlag;
import java.security.ProtectionDomain;

/** Wraps the static native methods of every class outside the JDK, as a profiler does. */
public class Wrapper implements ClassFileTransformer {
  static final String PREFIX = "wrapped_";
  static long sink;

  public static void premain(String option, Instrumentation instrumentation) {
    if (option.equals("wrapping")) {
      Wrapper wrapper = new Wrapper();
      instrumentation.addTransformer(wrapper);
      instrumentation.setNativeMethodPrefix(wrapper, PREFIX);
    }
  }

  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] file) {
    if (loader == null) {
      return null;
    }
    ClassModel type = ClassFile.of().parse(file);
    if (type.methods().stream().noneMatch(Wrapper::isStaticNative)) {
      return null;
    }
    return ClassFile.of()
        .transformClass(type, (out, part) -> wrap(type.thisClass().asSymbol(), out, part));
  }

  static boolean isStaticNative(MethodModel method) {
    return method.flags().has(AccessFlag.NATIVE) && method.flags().has(AccessFlag.STATIC);
  }

  static void wrap(ClassDesc owner, ClassBuilder out, ClassElement part) {
    if (!(part instanceof MethodModel method) || !isStaticNative(method)) {
      out.with(part);
      return;
    }
    String name = method.methodName().stringValue();
    MethodTypeDesc type = method.methodTypeSymbol();
    int flags = method.flags().flagsMask();
    out.withMethod(PREFIX + name, type, flags, inner -> {});
    out.withMethodBody(
        name,
        type,
        flags & ~ClassFile.ACC_NATIVE,
        code -> {
          for (int i = 0; i < type.parameterCount(); i++) {
            code.loadLocal(TypeKind.from(type.parameterType(i)), code.parameterSlot(i));
          }
          code.invokestatic(owner, PREFIX + name, type).return_(TypeKind.from(type.returnType()));
        });
  }

  static int price(int amount) {
    return amount * 119 / 100 + amount % 7;
  }

  public static void main(String[] args) throws Exception {
    for (int i = Integer.parseInt(args[0]); i > 0; i--) {
      sink += price(i);
    }
    System.in.read();
    System.out.println(sink + price(100));
  }
}
