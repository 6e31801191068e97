package fleetwarm.app.classpath;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.BufferedOutputStream;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32;

/** The folders in which {@code prepare} keeps a {@link ClassTable} for each class path. */
public final class PreparedBuilds {
  static final String ADVICE = ". Reading every class; 'fleetwarm prepare -cp PATH' mends that.";

  private final List<File> folders;

  PreparedBuilds(List<File> folders) {
    this.folders = folders;
  }

  /** The launcher names one in the installation, and one in the user's cache folder. */
  public static PreparedBuilds ofLauncher() {
    List<File> folders = new ArrayList<>();
    for (String folder : System.getProperty("fleetwarm.prepared", "").split(File.pathSeparator)) {
      if (!folder.isEmpty()) {
        folders.add(new File(folder));
      }
    }
    return new PreparedBuilds(folders);
  }

  /** Returns the classes that are on the path now: from their table if it is good, else read. */
  public Classes open(String classPath, PrintStream log) throws IOException {
    String trouble = null;
    for (File folder : folders) {
      File file = new File(folder, tableName(classPath));
      try {
        if (file.exists()) {
          return new PreparedClasses(openCurrent(file, classPath), classPath, log);
        }
      } catch (IOException e) {
        trouble = "cannot use " + file + ": " + e.getMessage();
      }
    }
    if (trouble != null) {
      log.println("fleetwarm: " + trouble + ADVICE);
    }
    return BuildClasses.read(classPath);
  }

  /** Reads a class path into a table, which appears whole or not at all. Returns its file. */
  public File prepare(String classPath) throws IOException {
    File table = new File(writableFolder(), tableName(classPath));
    Sources sources = new Sources(classPath);
    BuildClasses build = BuildClasses.read(classPath, sources);
    if (!Sources.stillAre(sources.toBytes(), classPath)) {
      throw new IOException("the class path changed while it was being prepared");
    }
    File draft = File.createTempFile("draft", null, table.getParentFile());
    draft.deleteOnExit();
    try (OutputStream out = new BufferedOutputStream(new FileOutputStream(draft), 1 << 20)) {
      ClassTable.write(build, sources.toBytes(), out);
    } catch (IOException e) {
      throw new IOException("cannot write " + table + ": " + e.getMessage(), e);
    }
    Files.move(draft.toPath(), table.toPath(), ATOMIC_MOVE);
    return table;
  }

  private static ClassTable openCurrent(File file, String classPath) throws IOException {
    ClassTable table = ClassTable.open(file);
    try {
      if (!Sources.stillAre(table.sources, classPath)) {
        throw new IOException("the class path or fleetwarm has changed since it was made");
      }
      return table;
    } catch (IOException e) {
      table.close();
      throw e;
    }
  }

  private File writableFolder() throws IOException {
    for (File folder : folders) {
      if ((folder.mkdirs() || folder.isDirectory()) && folder.canWrite()) {
        return folder;
      }
    }
    throw new IOException("cannot write to any of " + folders);
  }

  /**
   * The name goes by the path as it is written, so that each deploy's table replaces the last. Two
   * paths with one name only take each other's place: the table says what it was read from.
   */
  private static String tableName(String classPath) {
    CRC32 checksum = new CRC32();
    for (String part : classPath.split(File.pathSeparator, -1)) {
      String absolute = new File(part).getAbsolutePath() + "/";
      checksum.update(absolute.replace("/./", "/").getBytes(UTF_8));
    }
    String release = System.getProperty("java.specification.version");
    return Long.toHexString(checksum.getValue()) + "-java" + release + ".classes";
  }
}
