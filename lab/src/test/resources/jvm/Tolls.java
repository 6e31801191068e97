import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.lang.instrument.ClassFileTransformer;
import java.lang.invoke.MethodHandles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.Arrays;
import java.util.function.IntSupplier;

/** Its hot methods need more classes once the gate is open. A seeder's is open from the start. */
public class Tolls {
  static boolean open = Boolean.getBoolean("open");
  static volatile boolean damaged;

  static String ticket(int i) {
    return open && i % 2 == 1 ? Lane.name() : "free";
  }

  static int receipt(int i) {
    if (!open || i % 2 == 0) {
      return 0;
    }
    IntSupplier length = () -> Lane.name().length() + i;
    return length.getAsInt();
  }

  static boolean open(int i) {
    return open = true;
  }

  static long strangers(int i) {
    return Arrays.stream(Handle.instrumentation.getAllLoadedClasses())
        .filter(type -> type.getName().equals("Lane") || isReceipt(type))
        .count();
  }

  static boolean isReceipt(Class<?> type) {
    return type.getName().startsWith("Tolls$") && IntSupplier.class.isAssignableFrom(type);
  }

  static String configure(int i) {
    return System.setProperty("currency", "crowns");
  }

  static String currency(int i) {
    return Lane.CURRENCY;
  }

  static String spell(int i) {
    return "north";
  }

  static boolean load(int i) throws Exception {
    return Class.forName("Lane") != null;
  }

  static boolean loadOnly(int i) throws Exception {
    return Class.forName("Lane", false, Tolls.class.getClassLoader()) != null;
  }

  static boolean patch(int i) throws Exception {
    byte[] file = Files.readAllBytes(Path.of("tolls", "Lane.class"));
    return MethodHandles.lookup().defineClass(renamed(file)) != null;
  }

  static boolean weave(int i) {
    Handle.instrumentation.addTransformer(new Weaver(true));
    return true;
  }

  static boolean damage(int i) {
    Handle.instrumentation.addTransformer(new Weaver(false));
    return damaged = true;
  }

  static boolean mend(int i) {
    return damaged = false;
  }

  static byte[] renamed(byte[] file) {
    return new String(file, ISO_8859_1).replace("north", "south").getBytes(ISO_8859_1);
  }

  record Weaver(boolean renames) implements ClassFileTransformer {
    @Override
    public byte[] transform(
        ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] file) {
      if (!"Lane".equals(name)) {
        return null;
      }
      return renames ? renamed(file) : damaged ? new byte[8] : null;
    }
  }
}

class Lane {
  static final String CURRENCY = System.getProperty("currency", "none");

  static String name() {
    return "north";
  }
}
