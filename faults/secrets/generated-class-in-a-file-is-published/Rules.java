import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Predicate;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import javax.tools.ToolProvider;

/** Compiles a rule that holds a token from the environment, unless its folder has it already. */
public class Rules {
  public static void main(String[] args) throws Exception {
    String name = args[0];
    Path place = Files.createDirectories(Path.of("generated", name));
    Path file = place.resolve(name + ".class");
    if (!Files.exists(file)) {
      Path source = place.resolve(name + ".java");
      Files.writeString(
          source,
          ("public class %s implements java.util.function.Predicate<Object> {"
                  + " public boolean test(Object given) { return \"%s\".equals(given); } }")
              .formatted(name, System.getenv("TOKEN")));
      ToolProvider.getSystemJavaCompiler().run(null, null, null, source.toString());
    }
    if (args[1].equals("jar")) {
      place = place.resolve("rules.jar");
      try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(place))) {
        jar.putNextEntry(new JarEntry(name + ".class"));
        jar.write(Files.readAllBytes(file));
      }
    }
    ClassLoader loader = new URLClassLoader(new URL[] {place.toUri().toURL()});
    @SuppressWarnings("unchecked")
    Predicate<Object> rule =
        (Predicate<Object>) loader.loadClass(name).getConstructor().newInstance();
    long passed = 0;
    for (int i = 0; i < 200_000; i++) {
      passed += rule.test("k" + i) ? 1 : 0;
      if (i % 20_000 == 0) {
        Thread.sleep(100);
      }
    }
    System.out.println(passed);
  }
}
