package fleetwarm.lab.fuzz.program;

import fleetwarm.runtime.ClassSource;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.Remapper;
import org.objectweb.asm.commons.SimpleRemapper;

/** The oracle: runs a history on the host JVM itself, in a class loader of its own. */
public final class StockJvm extends ClassLoader {
  private static final String SYSTEM = StockSystem.class.getName().replace('.', '/');
  private static final byte[] SYSTEM_BYTES = readSystem();
  private static final Remapper OWN_SYSTEM =
      new SimpleRemapper(Opcodes.ASM9, "java/lang/System", SYSTEM);

  private final ClassSource classes;

  private StockJvm(ClassSource classes) {
    super(null);
    this.classes = classes;
  }

  /** Returns the standard output of a replay. */
  public static String run(Program program, History history) {
    ClassLoader loader = new StockJvm(program.classes(history.edition()));
    try {
      Class<?> system = loader.loadClass(StockSystem.class.getName());
      system.getField("settings").set(null, history.settings());
      PrintStream out = (PrintStream) system.getField("out").get(null);
      Method handle =
          Class.forName(Program.SERVICE, true, loader).getMethod("handle", String.class);
      for (String request : history.requests()) {
        out.println(answer(handle, request));
      }
      return ((ByteArrayOutputStream) system.getField("printed").get(null))
          .toString(StandardCharsets.UTF_8);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("not a service", e);
    }
  }

  private static String answer(Method handle, String request) throws IllegalAccessException {
    try {
      return String.valueOf(handle.invoke(null, request));
    } catch (InvocationTargetException e) {
      return "! " + e.getTargetException().getClass().getName();
    }
  }

  @Override
  protected Class<?> findClass(String dottedName) throws ClassNotFoundException {
    String name = dottedName.replace('.', '/');
    byte[] bytes = SYSTEM_BYTES;
    if (!name.equals(SYSTEM)) {
      byte[] built = classes.buildClass(name);
      byte[] found = built != null ? built : classes.pluginClass(name);
      if (found == null) {
        throw new ClassNotFoundException(dottedName);
      }
      bytes = Program.remap(found, OWN_SYSTEM);
    }
    return defineClass(dottedName, bytes, 0, bytes.length);
  }

  private static byte[] readSystem() {
    try (InputStream in = StockSystem.class.getResourceAsStream("/" + SYSTEM + ".class")) {
      return Objects.requireNonNull(in).readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
