import java.io.File;
import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.function.IntSupplier;

/** Makes a method hot with a generated class, while a second thread calls it once with another. */
public class Race {
  static MethodHandle sink;

  static void take(Object row) {}

  static int call(IntSupplier rule, Object row) {
    try {
      sink.invokeExact(row);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
    return rule.getAsInt();
  }

  public static void main(String[] args) throws Throwable {
    MethodHandles.Lookup lookup = MethodHandles.lookup();
    sink = lookup.findStatic(Race.class, "take", MethodType.methodType(void.class, Object.class));
    IntSupplier rule = (IntSupplier) lookup.defineClass(generate()).getConstructor().newInstance();
    Thread other = new Thread(() -> call(rule, "a row of text"), "other");
    Thread.sleep(2000);
    for (int i = 0; i < 3000; i++) {
      call(rule, rule);
    }
    System.out.println("ready");
    System.in.read();
    other.start();
    System.in.read();
    for (int i = 0; i < 20_000; i++) {
      call(rule, rule);
    }
    other.join();
    // When a class is unloaded, the VM looks at all profiles.
    new URLClassLoader(new URL[] {new File("classes/").toURI().toURL()}, null).loadClass("Race");
    System.gc();
    System.out.println("done");
    Runtime.getRuntime().halt(0);
  }

  static byte[] generate() {
    return ClassFile.of()
        .build(
            ClassDesc.of("Rule" + Long.toHexString(System.nanoTime())),
            type ->
                type.withFlags(ClassFile.ACC_PUBLIC)
                    .withInterfaceSymbols(ClassDesc.of("java.util.function.IntSupplier"))
                    .withMethodBody(
                        "<init>",
                        ConstantDescs.MTD_void,
                        ClassFile.ACC_PUBLIC,
                        code ->
                            code.aload(0)
                                .invokespecial(
                                    ConstantDescs.CD_Object, "<init>", ConstantDescs.MTD_void)
                                .return_())
                    .withMethodBody(
                        "getAsInt",
                        MethodTypeDesc.of(ConstantDescs.CD_int),
                        ClassFile.ACC_PUBLIC,
                        code -> code.iconst_1().ireturn()));
  }
}
