package fleetwarm.lab.faults;

import fleetwarm.lab.support.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** What can happen to the data folder of a node that is not running. */
final class Disks {
  private static final int DAMAGED_BYTES = 64;

  private enum Damage {
    OVERWRITTEN,
    TRUNCATED,
    DELETED
  }

  private Disks() {}

  /**
   * Writes into the files that are there, as rsync does, so that no inode gives the backup away.
   */
  static void restore(Path folder, Map<String, byte[]> files) throws IOException {
    for (String name : Folders.read(folder).keySet()) {
      if (!files.containsKey(name)) {
        Files.delete(folder.resolve(name));
      }
    }
    for (Map.Entry<String, byte[]> file : files.entrySet()) {
      Folders.write(folder, file.getKey(), file.getValue());
    }
  }

  /** Harms the store's largest table, its largest write-ahead log or its manifest; says how. */
  static String damage(Path folder, Random random) throws IOException {
    String kind = List.of(".sst", ".log", "MANIFEST").get(random.nextInt(3));
    Damage damage = Damage.values()[random.nextInt(Damage.values().length)];
    double where = random.nextDouble();
    // A young store has no table yet.
    Map.Entry<String, byte[]> victim =
        Folders.read(folder).entrySet().stream()
            .filter(file -> file.getKey().startsWith("store"))
            .max(
                Comparator.comparing(
                        (Map.Entry<String, byte[]> file) -> file.getKey().contains(kind))
                    .thenComparing(file -> file.getValue().length))
            .orElseThrow();
    Path file = folder.resolve(victim.getKey());
    byte[] bytes = victim.getValue();
    int at = (int) (where * bytes.length);
    switch (damage) {
      case OVERWRITTEN -> {
        Arrays.fill(bytes, at, Math.min(bytes.length, at + DAMAGED_BYTES), (byte) 0x5A);
        Files.write(file, bytes);
      }
      case TRUNCATED -> Files.write(file, Arrays.copyOf(bytes, at));
      case DELETED -> Files.delete(file);
    }
    return file.getFileName() + " " + damage;
  }
}
