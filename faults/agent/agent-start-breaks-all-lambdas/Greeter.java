import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;
import java.util.function.Supplier;

/** An agent whose transformer uses a lambda for the JDK's classes, and a service that uses one. */
public class Greeter implements ClassFileTransformer {
  static volatile int seen;

  public static void premain(String option, Instrumentation instrumentation) {
    if (option.equals("weaving")) {
      instrumentation.addTransformer(new Greeter());
    }
  }

  /** Under plain java no class of java.lang.invoke comes here while main waits for its input. */
  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] file) {
    if (waiting && name.startsWith("java/lang/invoke/")) {
      Supplier<String> label = () -> "saw " + name + " of " + file.length;
      seen += label.get().length();
    }
    return null;
  }

  static volatile boolean waiting = true;

  public static void main(String[] args) throws Exception {
    System.in.read();
    waiting = false;
    Supplier<String> greeting = () -> "hello, " + args.length;
    System.out.println(greeting.get());
    System.out.println("classes that the transformer saw meanwhile: " + seen);
  }
}
