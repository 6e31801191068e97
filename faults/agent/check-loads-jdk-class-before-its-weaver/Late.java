import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;

/**
 * Boots, then sets up load-time weaving for a class of java.base, and only then uses that class.
 */
public class Late {
  static volatile Instrumentation instrumentation;

  public static void premain(String options, Instrumentation given) {
    instrumentation = given;
  }

  static int size(Object any) {
    return any.hashCode();
  }

  public static void main(String[] args) throws Exception {
    if (args[0].equals("busy")) {
      Object stack = new java.util.Stack<Object>();
      for (int i = 0; i < 3_000_000; i++) {
        size(stack);
      }
      return;
    }
    for (int i = 0; i < 20 && args[0].equals("calls"); i++) {
      size("text");
    }
    for (int i = 0; i < 20 && args[0].equals("stacks"); i++) {
      size(new java.util.Stack<Object>());
    }
    System.in.read();
    if (instrumentation == null) {
      return;
    }
    instrumentation.addTransformer(
        new ClassFileTransformer() {
          @Override
          public byte[] transform(
              ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] file) {
            if ("java/util/Stack".equals(name)) {
              woven = true;
            }
            return null;
          }
        });
    new java.util.Stack<Object>().push(1);
    System.out.println("the weaver saw java.util.Stack: " + woven);
  }

  static volatile boolean woven;
}
