package fleetwarm.node.disk;

import static java.nio.file.StandardWatchEventKinds.ENTRY_CREATE;
import static java.nio.file.StandardWatchEventKinds.ENTRY_DELETE;
import static java.nio.file.StandardWatchEventKinds.ENTRY_MODIFY;
import static java.nio.file.StandardWatchEventKinds.OVERFLOW;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.WatchEvent;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Asks the kernel which files of a folder have changed. Its news come late but in order, so each
 * call makes a file with a new name, and waits to hear of that. One thread at a time uses it.
 */
final class FolderWatch implements AutoCloseable {
  /** About what a look at every file would take instead. */
  private static final long PATIENCE_MS = 20;

  private final Path folder;
  private @Nullable WatchService news;
  private long calls;

  FolderWatch(Path folder) {
    this.folder = folder;
  }

  /**
   * The names of the files that were made, changed or deleted since the last call. Null if any may
   * have been: at the first call, after too many changes, or if the kernel has no watch to spare.
   */
  @Nullable Set<String> changes() {
    try {
      if (news != null) {
        return changesIn(news);
      }
      news = watch();
    } catch (IOException unknown) {
      // The next call tries again.
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return null;
  }

  /** Whether the file has another name, by which it could be changed unheard. */
  boolean isLinked(String name) {
    Path file = folder.resolve(name);
    try {
      return Files.isSymbolicLink(file) || (int) Files.getAttribute(file, "unix:nlink") > 1;
    } catch (IOException gone) {
      return false;
    }
  }

  private WatchService watch() throws IOException {
    WatchService opened = folder.getFileSystem().newWatchService();
    try {
      folder.register(opened, ENTRY_CREATE, ENTRY_DELETE, ENTRY_MODIFY);
      return opened;
    } catch (IOException e) {
      opened.close();
      throw e;
    }
  }

  private @Nullable Set<String> changesIn(WatchService open)
      throws IOException, InterruptedException {
    String last = "look-" + ++calls;
    Files.write(folder.resolve(last), new byte[0]);
    Files.delete(folder.resolve(last));
    Set<String> names = new HashSet<>();
    while (!names.contains(last)) {
      WatchKey key = open.poll(PATIENCE_MS, TimeUnit.MILLISECONDS);
      if (key == null) {
        return null;
      }
      List<WatchEvent<?>> events = key.pollEvents();
      key.reset();
      for (WatchEvent<?> event : events) {
        if (event.kind().equals(OVERFLOW)) {
          return null;
        }
        names.add(event.context().toString());
      }
    }
    return names;
  }

  @Override
  public void close() throws IOException {
    if (news != null) {
      news.close();
    }
  }
}
