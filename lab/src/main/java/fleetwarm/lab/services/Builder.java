package fleetwarm.lab.services;

import static java.util.Objects.requireNonNull;

import fleetwarm.lab.support.Folders;
import fleetwarm.lab.support.LabException;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import javax.tools.JavaCompiler;
import javax.tools.ToolProvider;

/** Compiles a guest program's sources into the files that a {@link Guest} names. */
final class Builder {
  private static final LocalDateTime FIXED_TIME = LocalDateTime.of(2027, 1, 1, 0, 0);
  private static final String STOCK_REPLAY = StockReplay.class.getName().replace('.', '/');

  private final SortedMap<String, byte[]> sources;
  private final Path folder;

  Builder(SortedMap<String, byte[]> sources, Path folder) {
    this.sources = sources;
    this.folder = folder;
  }

  void build() throws IOException {
    for (Map.Entry<String, byte[]> source : sources.entrySet()) {
      Folders.write(folder.resolve("src"), source.getKey(), source.getValue());
    }
    Path classes = folder.resolve("classes");
    compile("build/", classes, classes);
    compile("plugins/", classes, folder.resolve(Guest.PLUGINS));
    pack(Folders.read(folder.resolve(Guest.PLUGINS)), Guest.PLUGINS + ".jar");
    pack(Folders.read(classes), Guest.jarName(1));
    compile("next/", classes, classes);
    pack(Folders.read(classes), Guest.jarName(2));
    Folders.delete(classes);
    pack(Map.of(STOCK_REPLAY + ".class", stockReplay()), Guest.STOCK_REPLAY_JAR);
  }

  static byte[] stockReplay() throws IOException {
    try (InputStream in =
        requireNonNull(Builder.class.getResourceAsStream("/" + STOCK_REPLAY + ".class"))) {
      return in.readAllBytes();
    }
  }

  private void compile(String prefix, Path classPath, Path output) throws IOException {
    Files.createDirectories(output);
    List<String> files =
        sources.keySet().stream()
            .filter(name -> name.startsWith(prefix))
            .map(name -> folder.resolve("src").resolve(name).toString())
            .toList();
    if (files.isEmpty()) {
      return;
    }
    JavaCompiler javac = ToolProvider.getSystemJavaCompiler();
    if (javac == null) {
      throw new LabException("this Java has no compiler. Set JAVA_HOME to a JDK.");
    }
    List<String> arguments = new ArrayList<>(List.of("--release", "17", "-proc:none"));
    arguments.addAll(List.of("-cp", classPath.toString(), "-d", output.toString()));
    arguments.addAll(files);
    if (javac.run(null, null, null, arguments.toArray(String[]::new)) != 0) {
      throw new LabException("the generated sources do not compile; see javac's messages above.");
    }
  }

  private void pack(Map<String, byte[]> files, String jarName) throws IOException {
    try (var jar =
        new ZipOutputStream(
            new BufferedOutputStream(Files.newOutputStream(folder.resolve(jarName))))) {
      for (Map.Entry<String, byte[]> file : files.entrySet()) {
        ZipEntry entry = new ZipEntry(file.getKey());
        entry.setTimeLocal(FIXED_TIME);
        jar.putNextEntry(entry);
        jar.write(file.getValue());
      }
    }
  }
}
