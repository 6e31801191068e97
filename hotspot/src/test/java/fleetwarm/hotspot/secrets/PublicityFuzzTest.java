package fleetwarm.hotspot.secrets;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.secrets.Publicity.Level;
import java.lang.reflect.Field;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs random initializers with several secrets. A static that differs must not be public. */
class PublicityFuzzTest {
  private static final int SEEDS = Integer.getInteger("secrets.seeds", 300);
  private static final List<String> PINS = List.of("0", "1", "2", "3", "4", "77");

  @Test
  void of_staticThatDiffersWithTheSecret_isPrivate(@TempDir Path folder) throws Exception {
    compile(folder);
    Publicity publicity =
        new Publicity(new KnownFiles().takingAllForTheJdk().cover(folder), List.of());
    Map<String, Set<Integer>> values = new HashMap<>();
    Set<String> calledPublic = new HashSet<>();
    for (String pin : PINS) {
      System.setProperty("pin", pin);
      try (URLClassLoader loader = new URLClassLoader(new URL[] {folder.toUri().toURL()})) {
        for (int seed = 0; seed < SEEDS; seed++) {
          Class<?> type = initialized("Seed" + seed, loader);
          for (int i = 0; type != null && i < RandomInitializer.STATICS; i++) {
            Field field = type.getDeclaredField("S" + i);
            field.setAccessible(true);
            values
                .computeIfAbsent(field.toString(), name -> new HashSet<>())
                .add(field.getInt(null));
            if (publicity.of(type, field.getName()) != Level.PRIVATE) {
              calledPublic.add(field.toString());
            }
          }
        }
      } finally {
        System.clearProperty("pin");
      }
    }

    List<String> differing =
        values.keySet().stream().filter(name -> values.get(name).size() > 1).toList();
    System.out.printf(
        "%d statics: %d differ, %d are public%n",
        values.size(), differing.size(), calledPublic.size());
    assertThat(differing.stream().filter(calledPublic::contains)).isEmpty();
    assertThat(differing).hasSizeGreaterThan(SEEDS);
    assertThat(calledPublic).hasSizeGreaterThan(SEEDS);
  }

  private static Class<?> initialized(String name, ClassLoader loader)
      throws ClassNotFoundException {
    try {
      return Class.forName(name, true, loader);
    } catch (ExceptionInInitializerError e) {
      return null;
    }
  }

  private static void compile(Path folder) throws Exception {
    StringBuilder source = new StringBuilder();
    for (int seed = 0; seed < SEEDS; seed++) {
      source.append(new RandomInitializer(seed).write("Seed" + seed));
    }
    Path file = Files.writeString(folder.resolve("Seeds.java"), source);
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-Xlint:none", file.toString()))
        .isZero();
  }
}
