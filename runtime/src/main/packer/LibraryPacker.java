import java.io.File;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * The build step that compiles the guest-side library and writes {@code ClassFiles.java}, which
 * holds each class file as a string constant. A start then reads no resource.
 */
public final class LibraryPacker {
  private static final String EXCEPTION =
      """
      public class NAME extends PARENT {
        public NAME() {}
        public NAME(String m) { super(m); }
        public NAME(Throwable c) { super(c); }
        public NAME(String m, Throwable c) { super(m, c); }
        protected NAME(String m, Throwable c, boolean s, boolean t) { super(m, c, s, t); }
      }
      """;

  private static final String CLASS_FILES =
      """
      package fleetwarm.runtime.library;

      import org.jspecify.annotations.Nullable;

      /** Written by LibraryPacker. Each character is one byte. */
      final class ClassFiles {
        private ClassFiles() {}

        static @Nullable String find(String name) {
          return switch (name) {
      CASES
            default -> null;
          };
        }
      }
      """;

  /** Takes the library's sources, an empty scratch folder and the file to write. */
  public static void main(String[] arguments) throws Exception {
    Path sources = Path.of(arguments[0]);
    Path outlines = Path.of(arguments[1], "outlines");
    Path classes = Path.of(arguments[1], "classes");
    for (String line : Files.readAllLines(sources.resolve("outlines.txt"))) {
      for (String name : expand(line)) {
        write(outlines.resolve(name.replace('.', '/') + ".java"), outline(Class.forName(name)));
      }
    }
    compile(sources, outlines, classes);
    StringBuilder cases = new StringBuilder();
    for (String name : names(classes, ".class")) {
      cases.append("      case \"").append(name).append("\" -> \"");
      for (byte b : Files.readAllBytes(classes.resolve(name + ".class"))) {
        cases.append(b >= '#' && b <= 'z' && b != '\\' ? (char) b : "\\%03o".formatted(b & 0xFF));
      }
      cases.append("\";\n");
    }
    write(Path.of(arguments[2]), CLASS_FILES.replace("CASES\n", cases));
  }

  private static List<String> expand(String line) throws IOException {
    if (!line.endsWith("*")) {
      return line.isBlank() || line.startsWith("#") ? List.of() : List.of(line);
    }
    String prefix = line.substring(0, line.length() - 1);
    Path folder = Path.of(URI.create("jrt:/java.base/" + prefix.replace('.', '/')));
    return names(folder, ".class").stream().map(name -> prefix + name).toList();
  }

  private static String outline(Class<?> type) {
    String head = "package " + type.getPackageName() + ";\n";
    if (!type.isInterface()) {
      return head
          + EXCEPTION
              .replace("NAME", type.getSimpleName())
              .replace("PARENT", type.getSuperclass().getName());
    }
    String parents =
        Arrays.stream(type.getInterfaces()).map(Class::getName).collect(Collectors.joining(", "));
    String methods =
        Arrays.stream(type.getDeclaredMethods())
            .filter(method -> Modifier.isAbstract(method.getModifiers()))
            .filter(method -> !method.getName().equals("equals"))
            .map(LibraryPacker::declaration)
            .sorted()
            .collect(Collectors.joining());
    return "%spublic interface %s%s {%s}"
        .formatted(
            head, type.getSimpleName(), parents.isEmpty() ? "" : " extends " + parents, methods);
  }

  private static String declaration(Method method) {
    String parameters =
        Arrays.stream(method.getParameters())
            .map(parameter -> parameter.getType().getName() + " " + parameter.getName())
            .collect(Collectors.joining(", "));
    return "%s %s(%s);".formatted(method.getReturnType().getName(), method.getName(), parameters);
  }

  private static void compile(Path sources, Path outlines, Path classes) throws IOException {
    List<String> command = new ArrayList<>();
    command.addAll(
        List.of(
            "-source 17 -target 17 -g:none -proc:none -nowarn -XDsuppressNotes -XDstringConcat=inline"
                .split(" ")));
    command.addAll(
        List.of("--patch-module", "java.base=" + sources + File.pathSeparator + outlines));
    command.addAll(List.of("-d", classes.toString()));
    for (Path root : List.of(sources, outlines)) {
      names(root, ".java").forEach(name -> command.add(root.resolve(name + ".java").toString()));
    }
    if (ToolProvider.getSystemJavaCompiler().run(null, null, null, command.toArray(String[]::new))
        != 0) {
      throw new IOException("the guest library does not compile");
    }
  }

  /** Lists the files of one kind, without their suffix and with slashes between folders. */
  private static List<String> names(Path root, String suffix) throws IOException {
    try (Stream<Path> files = Files.walk(root)) {
      return files
          .map(file -> root.relativize(file).toString().replace(File.separatorChar, '/'))
          .filter(name -> name.endsWith(suffix))
          .map(name -> name.substring(0, name.length() - suffix.length()))
          .sorted()
          .toList();
    }
  }

  private static void write(Path file, String text) throws IOException {
    Files.createDirectories(file.getParent());
    Files.writeString(file, text);
  }
}
