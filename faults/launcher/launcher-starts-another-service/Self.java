import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;

/** Prints what a service is given, with the environment as its very bytes. */
public class Self {
  public static void main(String[] arguments) throws Exception {
    String environment =
        Files.readString(Path.of("/proc/self/environ"), StandardCharsets.ISO_8859_1);
    List<String> entries = Arrays.asList(environment.split("\0"));
    entries.forEach(entry -> System.out.println(escaped(entry)));
    Arrays.stream(arguments).forEach(word -> System.out.println("argument " + escaped(word)));
    new TreeMap<>(System.getProperties())
        .forEach((name, value) -> System.out.println(name + " = " + value));
    System.out.println(Self.class.getProtectionDomain().getCodeSource().getLocation());
    System.out.println(Collections.list(ClassLoader.getSystemResources("META-INF/MANIFEST.MF")));
    System.out.println(
        Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(line -> line.startsWith("Umask") || line.startsWith("SigIgn"))
            .toList());
  }

  private static String escaped(String text) {
    StringBuilder out = new StringBuilder();
    text.chars().forEach(c -> out.append(c >= ' ' && c <= '~' ? "" + (char) c : "\\" + c + ";"));
    return out.toString();
  }
}
