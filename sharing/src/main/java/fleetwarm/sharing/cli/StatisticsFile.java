package fleetwarm.sharing.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.protocol.Hash;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.LinkedHashMap;
import java.util.Map;

/** The JSON object that {@code --stats} writes. */
public final class StatisticsFile {
  /** The keys that are always there, even for an instance that only interprets. */
  private static final String[] PROMISED = {
    "compiled_locally",
    "compile_cpu_ms",
    "entries_received",
    "installed_from_cache",
    "waiting",
    "rejected",
    "invalidated",
    "frames_deoptimized",
    "claims_covered",
    "validation_cpu_ms",
    "published_saved",
  };

  private StatisticsFile() {}

  /** The file is written only at exit, which is too late to learn that it cannot be. */
  public static File writable(File file) throws UsageException {
    // An absolute path would start at user.dir, but the file is opened from the current folder.
    String parent = file.getParent();
    File folder = new File(parent == null ? "." : parent);
    boolean writable =
        file.exists()
            ? file.canWrite() && !file.isDirectory()
            : folder.isDirectory() && folder.canWrite();
    if (!writable || file.getPath().isEmpty()) {
      throw new UsageException("--stats needs a file that can be written, not '" + file + "'");
    }
    return file;
  }

  public static void write(File file, Hash fingerprint, Map<String, ? extends Number> statistics)
      throws IOException {
    write(file, fingerprint, "", statistics);
  }

  /** The role is a word of ours, or empty for none. */
  public static void write(
      File file, Hash fingerprint, String role, Map<String, ? extends Number> statistics)
      throws IOException {
    Map<String, Number> all = new LinkedHashMap<>();
    for (String key : PROMISED) {
      all.put(key, 0);
    }
    all.putAll(statistics);
    StringBuilder json = new StringBuilder("{\n  \"fingerprint\": \"" + fingerprint + "\"");
    if (!role.isEmpty()) {
      json.append(",\n  \"role\": \"" + role + "\"");
    }
    for (Map.Entry<String, Number> statistic : all.entrySet()) {
      json.append(",\n  \"" + statistic.getKey() + "\": " + statistic.getValue());
    }
    try (OutputStream out = new FileOutputStream(file)) {
      out.write(json.append("\n}\n").toString().getBytes(UTF_8));
    }
  }
}
