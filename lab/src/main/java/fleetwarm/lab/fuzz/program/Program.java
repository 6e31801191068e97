package fleetwarm.lab.fuzz.program;

import fleetwarm.runtime.ClassSource;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.Remapper;

/**
 * A compiled guest service, whose class is {@link #SERVICE}.
 *
 * <p>One run of javac stands in for several: a class named {@code P__one} becomes the plugin {@code
 * P} of edition "one", and {@code I__old} is only compiled against, in place of the real {@code I}.
 */
public final class Program {
  public static final String SERVICE = "a.Main";
  public static final String EDITION_MARK = "__";
  public static final String STAND_IN = EDITION_MARK + "old";

  private static final String BUILD = "";
  private static final Pattern SUFFIX = Pattern.compile(EDITION_MARK + "([a-z]+)");

  /** Class files by edition and name. */
  private final Map<String, Map<String, byte[]>> editions = new HashMap<>();

  /** Compiles a text in which each line that starts with "package" starts another file. */
  public Program(String source) {
    Remapper withoutSuffixes =
        new Remapper(Opcodes.ASM9) {
          @Override
          public String map(String name) {
            return name.contains(EDITION_MARK) ? SUFFIX.matcher(name).replaceAll("") : name;
          }
        };
    Javac.compile(source)
        .forEach(
            (name, bytes) -> {
              Matcher suffix = SUFFIX.matcher(name);
              String edition = suffix.find() ? suffix.group(1) : BUILD;
              editions
                  .computeIfAbsent(edition, key -> new HashMap<>())
                  .put(withoutSuffixes.map(name), remap(bytes, withoutSuffixes));
            });
  }

  /** Returns the classes that a process with the given edition of the plugins can load. */
  public ClassSource classes(String edition) {
    return new ClassSource() {
      @Override
      public byte @Nullable [] buildClass(String name) {
        return build().get(name);
      }

      @Override
      public byte @Nullable [] pluginClass(String name) {
        return plugins(edition).get(name);
      }
    };
  }

  /** The build's class files, by internal name. */
  public Map<String, byte[]> build() {
    return plugins(BUILD);
  }

  public Map<String, byte[]> plugins(String edition) {
    return editions.getOrDefault(edition, Map.of());
  }

  static byte[] remap(byte[] classFile, Remapper remapper) {
    ClassWriter writer = new ClassWriter(0);
    new ClassReader(classFile).accept(new ClassRemapper(writer, remapper), 0);
    return writer.toByteArray();
  }
}
