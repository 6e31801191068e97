package fleetwarm.lab.services;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import fleetwarm.lab.support.Folders;
import java.io.IOException;
import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A guest program's Java sources, by path. They lie in three folders: {@code build}, {@code
 * plugins}, and {@code next} for the files that the second build replaces.
 */
public final class Sources {
  private final String mainClass;
  private final SortedMap<String, byte[]> files;

  /** Starts from the hand-written sources in the resource folder {@code guests/NAME}. */
  public Sources(String name, String mainClass) throws IOException {
    this.mainClass = mainClass;
    String folder = "guests/" + name;
    URI location =
        URI.create(Sources.class.getProtectionDomain().getCodeSource().getLocation().toString());
    Path jarOrFolder = Path.of(location);
    if (Files.isDirectory(jarOrFolder)) {
      files = Folders.read(jarOrFolder.resolve(folder));
    } else {
      try (FileSystem jar = FileSystems.newFileSystem(jarOrFolder)) {
        files = Folders.read(jar.getPath(folder));
      }
    }
  }

  public void addToBuild(String className, CharSequence text) {
    add("build", className, text);
  }

  public void addPlugin(String className, CharSequence text) {
    add("plugins", className, text);
  }

  /** Makes the second build differ from the first by one edit of one class. */
  public void editInSecondBuild(String className, String before, String after) {
    byte[] text = requireNonNull(files.get(path("build", className)), className);
    add("next", className, new String(text, UTF_8).replace(before, after));
  }

  String mainClass() {
    return mainClass;
  }

  SortedMap<String, byte[]> files() {
    return new TreeMap<>(files);
  }

  private void add(String folder, String className, CharSequence text) {
    files.put(path(folder, className), text.toString().getBytes(UTF_8));
  }

  private static String path(String folder, String className) {
    return folder + "/" + className.replace('.', '/') + ".java";
  }
}
