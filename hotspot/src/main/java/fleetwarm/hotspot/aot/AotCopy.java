package fleetwarm.hotspot.aot;

import fleetwarm.client.BuildWatch;
import fleetwarm.client.PurgeCount;
import fleetwarm.protocol.AotBuild;
import fleetwarm.protocol.Hash;
import java.io.File;
import java.io.IOException;
import java.io.PrintStream;
import org.jspecify.annotations.Nullable;

/** A folder's copy of an AOT cache that the cluster carries. It goes once that is revoked. */
public final class AotCopy implements BuildWatch.Listener {
  /** The key's line with the name. */
  private static final String CARRIED = "\ncarried ";

  private final AotFolder folder;
  private final String name;
  private final PrintStream log;
  private boolean hasTold;

  AotCopy(File folder, String name, PrintStream log) {
    this.folder = new AotFolder(folder);
    this.name = name;
    this.log = log;
  }

  /** Takes the text of the folder's key. Returns null if the cluster does not carry that cache. */
  public static @Nullable AotCopy of(File folder, String key, PrintStream log) {
    String name = nameIn(key);
    return name.isEmpty() ? null : new AotCopy(folder, name, log);
  }

  /** Of the cache that the folder has now; empty if the cluster does not carry that. */
  static String nameIn(File folder) throws IOException {
    return nameIn(Contents.read(new AotFolder(folder).key()));
  }

  private static String nameIn(String key) {
    int at = key.indexOf(CARRIED);
    return at < 0 ? "" : key.substring(at + CARRIED.length(), key.indexOf('\n', at + 1));
  }

  public Hash build() {
    return AotBuild.of(name);
  }

  /** Records that the copy which is about to be fetched or made is younger than these purges. */
  void noteYoungerThan(PurgeCount purges) throws IOException {
    if (purges.count() > 0) {
      Contents.write(folder.purges(), name + " " + purges.cluster() + " " + purges.count());
    }
  }

  private PurgeCount purgesBeforeIt() throws IOException {
    String[] words = Contents.read(folder.purges()).split(" ", -1);
    try {
      return words.length == 3 && words[0].equals(name)
          ? new PurgeCount(Long.parseLong(words[1]), Long.parseLong(words[2]))
          : PurgeCount.UNKNOWN;
    } catch (NumberFormatException damaged) {
      return PurgeCount.UNKNOWN;
    }
  }

  @Override
  public void hear(boolean isRevoked, PurgeCount purges) {
    String why = isRevoked ? "it is revoked" : "it was purged";
    try {
      if ((isRevoked || (purges.count() > 0 && purges.exceeds(purgesBeforeIt())))
          && nameIn(folder.path()).equals(name)) {
        folder.dropCache();
        log.println("fleetwarm: deleted " + folder.cache() + ": " + why);
      }
    } catch (IOException e) {
      if (!hasTold) {
        hasTold = true;
        log.println(
            "fleetwarm: the AOT cache stays, though "
                + why
                + ": "
                + e.getMessage()
                + ". Start without --aot.");
      }
    }
  }
}
