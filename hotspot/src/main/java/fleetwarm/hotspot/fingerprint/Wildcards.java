package fleetwarm.hotspot.fingerprint;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;

/**
 * For a class path's wildcard, {@code java} lists a folder in the order of its file system, which
 * differs between copies. The JVM gets only the result, so this looks at what the command was
 * given.
 */
final class Wildcards {
  private static final String BORDERS = "\0 \t\r\n\"':=";
  private static final int LONGEST_FILE = 1 << 20;

  private Wildcards() {}

  /** Sorts each run of a class path's jars that a wildcard stands for. */
  static void sort(List<File> entries, UnaryOperator<String> environment) throws IOException {
    String given = null;
    for (int start = 0, end = 1; start < entries.size(); start = end++) {
      String folder = entries.get(start).getParent();
      while (end < entries.size()
          && isJar(entries.get(start))
          && isJar(entries.get(end))
          && Objects.equals(folder, entries.get(end).getParent())) {
        end++;
      }
      if (end - start > 1) {
        given = given == null ? given(environment) : given;
        int wildcard = find(given, new File(folder, "*"), BORDERS);
        if (wildcard >= 0) {
          // A jar that is named before the wildcard keeps its place.
          String before = given.substring(0, wildcard);
          while (start < end && find(before, entries.get(start), ":") >= 0) {
            start++;
          }
          ByPath.sort(entries.subList(start, end));
        }
      }
    }
  }

  private static boolean isJar(File entry) {
    return entry.getPath().endsWith(".jar") || entry.getPath().endsWith(".JAR");
  }

  /** The command line, its variables and its files of arguments, with a border at both ends. */
  private static String given(UnaryOperator<String> environment) throws IOException {
    String words = commandLine() + environment.apply("JDK_JAVA_OPTIONS").replace(' ', '\0');
    StringBuilder given = new StringBuilder("\0").append(words).append('\0');
    given.append(environment.apply("CLASSPATH")).append('\0');
    for (String word : words.split("\0", 0)) {
      File file = new File(word.startsWith("@") ? word.substring(1) : "");
      if (file.isFile() && file.canRead() && file.length() <= LONGEST_FILE) {
        given.append(new String(ClosedFile.readAll(file), Inode.PATHS)).append('\0');
      }
    }
    // A File has no double slashes.
    return given.toString().replace("//", "/");
  }

  /** Where the text names an entry, with one of these characters after it, or -1. */
  private static int find(String given, File entry, String ends) {
    String path = entry.getPath();
    for (int at = given.indexOf(path); at >= 0; at = given.indexOf(path, at + 1)) {
      if (BORDERS.indexOf(given.charAt(at - 1)) >= 0
          && at + path.length() < given.length()
          && ends.indexOf(given.charAt(at + path.length())) >= 0) {
        return at;
      }
    }
    return -1;
  }

  private static String commandLine() throws IOException {
    File file = new File("/proc/self/cmdline");
    if (!file.canRead()) {
      return "";
    }
    try (InputStream in = new FileInputStream(file)) {
      return new String(in.readAllBytes(), Inode.PATHS);
    }
  }
}
