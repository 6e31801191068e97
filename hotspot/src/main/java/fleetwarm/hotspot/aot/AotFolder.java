package fleetwarm.hotspot.aot;

import java.io.File;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The folder of {@code --aot}. The launcher reads its key, whose lines aot_key.h describes. */
record AotFolder(File path) {
  File cache() {
    return new File(path, "fleetwarm.aot");
  }

  /** It tells which purges came before the cache. */
  File purges() {
    return new File(path, "fleetwarm.purges");
  }

  File key() {
    return new File(path, "fleetwarm.key");
  }

  private File drafts() {
    return new File(path, "fleetwarm.drafts");
  }

  /** Where a cache lies until it is whole. */
  File draft() {
    return draft("cache");
  }

  /** It makes the folder of drafts. Whoever uses that finds out if this has failed. */
  File draft(String name) {
    drafts().mkdir();
    return new File(drafts(), name);
  }

  /** Makes the draft the folder's cache. It has a carrier if the cluster carries it. */
  void install(Order order, Sources sources, @Nullable AotCarrier carrier)
      throws IOException, InterruptedException {
    if (sources.haveChanged(order)) {
      throw new IOException("the service's files changed meanwhile, so no cache was made.");
    }
    try {
      Contents.write(
          draft("key"),
          String.join(
              "\n",
              "fleetwarm's key 4",
              order.get("options-sum"),
              new Launcher(order).sumFile(draft()),
              sources.sum(),
              order.get("layout-options"),
              String.join(" ", order.all("layout")),
              carrier == null ? "local" : "carried " + carrier.name,
              "service " + (carrier == null ? "" : carrier.service()),
              sources.lines() + "\n"));
      delete(key());
      move(draft(), cache());
      move(draft("key"), key());
    } catch (IOException e) {
      throw new IOException("cannot write the AOT cache in " + path + ": " + e.getMessage(), e);
    }
  }

  void dropCache() throws IOException {
    delete(key());
    delete(cache());
  }

  /** A child JVM may still be writing there, so some may stay. */
  void removeDrafts() {
    remove(drafts());
  }

  /** A link goes at the first try, so none is followed. */
  private static void remove(File draft) {
    File[] files = draft.delete() ? null : draft.listFiles();
    for (File file : files == null ? new File[0] : files) {
      remove(file);
    }
    draft.delete();
  }

  // Unlike java.nio, these work where the current folder's path has letters that the locale lacks.
  private static void delete(File file) throws IOException {
    if (!file.delete() && file.exists()) {
      throw new IOException("cannot delete " + file);
    }
  }

  private static void move(File from, File to) throws IOException {
    if (!from.renameTo(to)) {
      throw new IOException("cannot replace " + to);
    }
  }
}
