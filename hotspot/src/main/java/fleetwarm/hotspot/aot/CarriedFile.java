package fleetwarm.hotspot.aot;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import fleetwarm.client.BuildWatch;
import fleetwarm.client.PurgeCount;
import fleetwarm.protocol.Hash;
import java.io.File;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import org.jspecify.annotations.Nullable;

/** A folder's copy of an AOT cache that the cluster carries. It goes once that is revoked. */
public final class CarriedFile implements BuildWatch.Listener {
  /** The key's line with the name. */
  private static final String CARRIED = "\ncarried ";

  private final File folder;
  private final String name;
  private final PrintStream log;
  private boolean hasTold;

  CarriedFile(File folder, String name, PrintStream log) {
    this.folder = folder;
    this.name = name;
    this.log = log;
  }

  /** Takes the text of the folder's key. Returns null if the cluster does not carry that cache. */
  public static @Nullable CarriedFile of(File folder, String key, PrintStream log) {
    String name = nameIn(key);
    return name.isEmpty() ? null : new CarriedFile(folder, name, log);
  }

  /** Of the cache that the folder has now; empty if the cluster does not carry that. */
  static String nameIn(File folder) {
    return nameIn(textOf(keyIn(folder)));
  }

  private static String nameIn(String key) {
    int at = key.indexOf(CARRIED);
    return at < 0 ? "" : key.substring(at + CARRIED.length(), key.indexOf('\n', at + 1));
  }

  /** The fingerprint of the cache that has this name. */
  static Hash buildOf(String name) {
    return Hash.of(("AOT " + name).getBytes(ISO_8859_1));
  }

  public Hash build() {
    return buildOf(name);
  }

  /** Records that the copy which is about to be fetched or made is younger than these purges. */
  void noteYoungerThan(PurgeCount purges) throws IOException {
    if (purges.count() > 0) {
      try (OutputStream out = new FileOutputStream(purgesFile())) {
        out.write((name + " " + purges.cluster() + " " + purges.count()).getBytes(ISO_8859_1));
      }
    }
  }

  private PurgeCount purgesBeforeIt() {
    String[] words = textOf(purgesFile()).split(" ", -1);
    try {
      return words.length == 3 && words[0].equals(name)
          ? new PurgeCount(Long.parseLong(words[1]), Long.parseLong(words[2]))
          : PurgeCount.UNKNOWN;
    } catch (NumberFormatException damaged) {
      return PurgeCount.UNKNOWN;
    }
  }

  @Override
  public synchronized void hear(boolean isRevoked, PurgeCount purges) {
    boolean isBanned = isRevoked || (purges.count() > 0 && purges.exceeds(purgesBeforeIt()));
    if (!isBanned || !nameIn(folder).equals(name)) {
      return;
    }
    File file = new File(folder, "fleetwarm.aot");
    String why = isRevoked ? "it is revoked" : "it was purged";
    // No start uses a file without its key.
    if (keyIn(folder).delete()) {
      var unused = file.delete();
      log.println("fleetwarm: deleted " + file + ": " + why);
    } else if (!hasTold && keyIn(folder).exists()) {
      hasTold = true;
      log.println(
          "fleetwarm: cannot delete " + file + ", though " + why + ". Start without --aot.");
    }
  }

  private File purgesFile() {
    return new File(folder, "fleetwarm.purges");
  }

  private static File keyIn(File folder) {
    return new File(folder, "fleetwarm.key");
  }

  private static String textOf(File file) {
    try (InputStream in = new FileInputStream(file)) {
      return new String(in.readAllBytes(), ISO_8859_1);
    } catch (IOException absent) {
      return "";
    }
  }
}
