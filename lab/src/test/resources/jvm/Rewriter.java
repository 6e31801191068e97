import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;

/**
 * An agent that swaps the shop's tax for the one in the folder "rewritten": at load, or on request.
 */
public class Rewriter implements ClassFileTransformer {
  private static final String TAX = "shop/Shop$Tax";

  private static Instrumentation instrumentation;
  private static volatile boolean on;

  public static void premain(String option, Instrumentation given) {
    instrumentation = given;
    on = "now".equals(option);
    given.addTransformer(new Rewriter(), true);
  }

  static boolean toggle(int i) throws Exception {
    on = !on;
    instrumentation.retransformClasses(Class.forName(TAX.replace('/', '.')));
    return on;
  }

  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] bytes) {
    try {
      return on && TAX.equals(name)
          ? Files.readAllBytes(Path.of("rewritten", TAX + ".class"))
          : null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
