package fleetwarm.lab.fuzz.jvm.host;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.lang.instrument.ClassDefinition;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.security.ProtectionDomain;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An agent that puts the class files in its jar in place of the JDK's. */
public final class Weaver implements ClassFileTransformer {
  /** Before the internal name of each class in the jar. */
  public static final String FOLDER = "woven/";

  private static @Nullable Instrumentation instrumentation;

  private final Map<String, byte[]> whenLoaded = new HashMap<>();

  private Weaver() {}

  /** The option has the internal names of those to change as they are loaded, with commas. */
  public static void premain(@Nullable String option, Instrumentation given) throws IOException {
    instrumentation = given;
    Weaver weaver = new Weaver();
    for (String name : option == null || option.isEmpty() ? new String[0] : option.split(",", -1)) {
      weaver.whenLoaded.put(name, read(name));
    }
    given.addTransformer(weaver);
  }

  /** Does nothing in a JVM without this agent. */
  static void redefine(String name)
      throws IOException, ClassNotFoundException, UnmodifiableClassException {
    if (instrumentation != null) {
      Class<?> type = Class.forName(name.replace('/', '.'));
      instrumentation.redefineClasses(new ClassDefinition(type, read(name)));
    }
  }

  @Override
  public byte @Nullable [] transform(
      ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] bytes) {
    return whenLoaded.get(name);
  }

  private static byte[] read(String name) throws IOException {
    try (InputStream in = Weaver.class.getResourceAsStream("/" + FOLDER + name + ".class")) {
      return requireNonNull(in).readAllBytes();
    }
  }
}
