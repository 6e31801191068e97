import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;

/** Puts the class file that a setting names in the place of Till, as if it had woven that. */
public class Tracer implements ClassFileTransformer {
  static long spans;
  private static byte[] woven;

  public static void premain(String arguments, Instrumentation instrumentation) throws Exception {
    woven = Files.readAllBytes(Path.of(System.getenv("WOVEN"), "Till.class"));
    instrumentation.addTransformer(new Tracer());
  }

  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] file) {
    return "Till".equals(name) ? woven : null;
  }

  static class CountingAdvice {
    @tracer.Advice.OnMethodEnter
    static void once() {
      spans += 3;
    }

    @tracer.Advice.OnMethodEnter
    static void often() {
      spans += 500;
    }
  }
}
