import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.charset.StandardCharsets;
import java.security.ProtectionDomain;

/** A service, and an agent that may change a literal beside its hot method. */
public class Patched implements ClassFileTransformer {
  static class Till {
    static int tally(int count) {
      return count * 3 + 7;
    }

    static String greeting() {
      return "as built";
    }
  }

  public static void premain(String option, Instrumentation instrumentation) {
    if (Boolean.getBoolean("patches")) {
      instrumentation.addTransformer(new Patched());
    }
  }

  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] bytes) {
    if (!"Patched$Till".equals(name)) {
      return null;
    }
    String text = new String(bytes, StandardCharsets.ISO_8859_1);
    return text.replace("as built", "repaired").getBytes(StandardCharsets.ISO_8859_1);
  }

  public static void main(String[] args) {
    for (int i = 300_000_000; i > 0; i--) {
      Till.tally(i);
    }
    System.out.println(Till.greeting());
  }
}
