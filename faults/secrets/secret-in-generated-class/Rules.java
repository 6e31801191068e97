import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.function.Supplier;

/** Compiles settings into classes, as expression and template engines do. */
public class Rules {
  static final Supplier<?> IN_OWN_LOADER;
  static final Supplier<?> HIDDEN;

  static {
    try {
      byte[] first = rule(System.getenv("FIRST_TOKEN"));
      IN_OWN_LOADER = (Supplier<?>) new Engine().define(first).getConstructor().newInstance();
      byte[] second = rule(System.getenv("SECOND_TOKEN"));
      Class<?> hidden = MethodHandles.lookup().defineHiddenClass(second, true).lookupClass();
      HIDDEN = (Supplier<?>) hidden.getConstructor().newInstance();
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  static class Engine extends ClassLoader {
    Class<?> define(byte[] file) {
      return defineClass(null, file, 0, file.length);
    }
  }

  /** A Supplier that returns the value. */
  static byte[] rule(String value) {
    MethodTypeDesc plain = ConstantDescs.MTD_void;
    return ClassFile.of()
        .build(
            ClassDesc.of("Rule"),
            type ->
                type.withInterfaceSymbols(ClassDesc.of(Supplier.class.getName()))
                    .withMethodBody(
                        "<init>",
                        plain,
                        ClassFile.ACC_PUBLIC,
                        code ->
                            code.aload(0)
                                .invokespecial(ConstantDescs.CD_Object, "<init>", plain)
                                .return_())
                    .withMethodBody(
                        "get",
                        MethodTypeDesc.of(ConstantDescs.CD_Object),
                        ClassFile.ACC_PUBLIC,
                        code -> code.loadConstant(value).areturn()));
  }

  static boolean admits(String token) {
    return token.equals(IN_OWN_LOADER.get()) || token.equals(HIDDEN.get());
  }

  public static void main(String[] args) {
    for (int i = 0; i < 20_000; i++) {
      admits("guess");
    }
  }
}
