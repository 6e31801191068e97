import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;

/** Adds a transformer in main, and asks whether that sees the class args[0] being loaded. */
public class Late implements ClassFileTransformer {
  static Instrumentation instrumentation;
  static String wanted;
  static volatile boolean saw;

  public static void premain(String option, Instrumentation given) {
    instrumentation = given;
  }

  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] file) {
    if (wanted.equals(name)) saw = true;
    return null;
  }

  public static void main(String[] args) throws Exception {
    wanted = args[0].replace('.', '/');
    instrumentation.addTransformer(new Late());
    Class.forName(args[0]);
    System.out.println(saw);
  }
}
