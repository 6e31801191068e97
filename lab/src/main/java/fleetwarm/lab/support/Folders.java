package fleetwarm.lab.support;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Reads, writes and deletes whole folders. Files are named by their paths within the folder. */
public final class Folders {
  private Folders() {}

  public static SortedMap<String, byte[]> read(Path folder) throws IOException {
    SortedMap<String, byte[]> files = new TreeMap<>();
    for (Path path : walk(folder)) {
      if (Files.isRegularFile(path)) {
        files.put(folder.relativize(path).toString(), Files.readAllBytes(path));
      }
    }
    return files;
  }

  public static void write(Path folder, String name, byte[] content) throws IOException {
    Path file = folder.resolve(name);
    Files.createDirectories(file.getParent());
    Files.write(file, content);
  }

  /** Copies the content of one folder into another, with its times. */
  public static void copy(Path from, Path to) throws IOException {
    for (Path path : walk(from)) {
      if (Files.isRegularFile(path)) {
        Path copy = to.resolve(from.relativize(path));
        Files.createDirectories(copy.getParent());
        Files.copy(path, copy, StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }

  public static void delete(Path folder) throws IOException {
    for (Path path : walk(folder)) {
      Files.deleteIfExists(path);
    }
  }

  /** Everything in the folder, each folder after its content. A missing folder is empty. */
  private static List<Path> walk(Path folder) throws IOException {
    if (!Files.exists(folder)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.sorted(Comparator.reverseOrder()).toList();
    }
  }
}
