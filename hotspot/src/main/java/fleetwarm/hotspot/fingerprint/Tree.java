package fleetwarm.hotspot.fingerprint;

import fleetwarm.protocol.Hash;
import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The digest of the code below a folder: of each file's relative path and content.
 *
 * <p>No order of listing may count, and links may form any graph. So links to folders wait until
 * the rest is done, and are then followed in the order of their paths. A second way to a folder
 * counts only as a name for the first.
 */
final class Tree {
  /** Tells what is code, and reads it. */
  interface Reader {
    boolean counts(String fileName);

    /** Null if it holds no code after all. */
    @Nullable Hash read(File file, Inode inode, String place) throws IOException;

    boolean enters(File folder, boolean liesBesideArchive) throws IOException;

    /** Hears of each link and folder that leads to code. */
    void passed(File step, Inode inode);

    /** Hears of each folder once it has been read, whether it has code or not. */
    default void listed(File folder) {}
  }

  /** The root, or a way to a folder that may have been walked under another name. */
  private static final class Way {
    final File file;
    final Inode named;
    final String place;
    final @Nullable Way parent;
    Way first = this;
    boolean leadsToCode;

    Way(File file, Inode named, String place, @Nullable Way parent) {
      this.file = file;
      this.named = named;
      this.place = place;
      this.parent = parent;
    }
  }

  // These bound the memory, the descriptors and the stack that a folder of data can take.
  private static final int MOST_DEPTH = 64;
  private static final int MOST_NAMES = 10_000;

  private final Reader reader;
  private final Declared declared;
  private final Digests files;
  private final TreeMap<String, Way> waiting = new TreeMap<>();
  private final List<Way> ways = new ArrayList<>();
  private final Map<Inode, Way> walked = new HashMap<>();

  private Tree(Reader reader, Declared declared, Digests files) {
    this.reader = reader;
    this.declared = declared;
    this.files = files;
  }

  /** Null if there is no code. */
  static @Nullable Hash digest(File root, Inode inode, Reader reader, Declared declared)
      throws IOException {
    try (Digests files = new Digests()) {
      Tree tree = new Tree(reader, declared, files);
      tree.waiting.put("", new Way(root, inode, "", null));
      while (!tree.waiting.isEmpty() && tree.ways.size() < MOST_NAMES) {
        tree.follow(Objects.requireNonNull(tree.waiting.remove(tree.waiting.firstKey())));
      }
      tree.addWays();
      return files.ofAll();
    }
  }

  private void follow(Way way) throws IOException {
    Inode folder = Inode.of(way.file);
    if (folder != null) {
      ways.add(way);
      Way first = walked.putIfAbsent(folder, way);
      if (first == null) {
        way.leadsToCode = addFolder(way.file, folder, way.place, way, 0);
      } else {
        way.first = first;
      }
    }
  }

  private void addWays() {
    for (boolean grew = true; grew; ) {
      grew = false;
      for (int i = ways.size() - 1; i >= 0; i--) {
        Way way = ways.get(i);
        way.leadsToCode |= way.first.leadsToCode;
        if (way.leadsToCode && way.parent != null && !way.parent.leadsToCode) {
          way.parent.leadsToCode = true;
          grew = true;
        }
      }
    }
    for (Way way : ways) {
      if (way.leadsToCode && way.parent != null) {
        reader.passed(way.file, way.named);
        if (way.first != way) {
          files.add(Hashes.placed(way.place, Hash.of(way.first.place.getBytes(Inode.NAMES))));
        }
      }
    }
  }

  /** The place is its path below the root, with a slash at the end. Tells whether it has code. */
  private boolean addFolder(File folder, Inode inode, String place, Way way, int depth)
      throws IOException {
    boolean hasCode = false;
    Set<String> archives = archivesIn(folder);
    try (Folder names = new Folder(folder)) {
      for (String name = names.next(); name != null; name = names.next()) {
        File file = reader.counts(name) || !names.isAtFile() ? new File(folder, name) : null;
        if (file != null) {
          hasCode |= addChild(file, inode, place + name, way, depth, archives.contains(name));
        }
      }
    }
    reader.listed(folder);
    return hasCode;
  }

  private boolean addChild(
      File file, Inode parent, String place, Way way, int depth, boolean liesBesideArchive)
      throws IOException {
    Inode named = Inode.at(file);
    Inode inode = named != null && named.isLink() ? Inode.of(file) : named;
    if (named == null || inode == null || !FileNames.canRead(file) || declared.leavesOut(inode)) {
      return false;
    }
    boolean hasCode = false;
    if (inode.isFile() && reader.counts(file.getName())) {
      Hash content = reader.read(file, inode, place);
      if (content != null) {
        files.add(Hashes.placed(place, content));
        hasCode = true;
      }
    } else if (inode.isFolder()
        && depth < MOST_DEPTH
        && !isKernels(inode, parent)
        && reader.enters(file, liesBesideArchive)) {
      if (named.isLink() || walked.containsKey(inode)) {
        postpone(new Way(file, named, place + "/", way));
      } else {
        hasCode = addFolder(file, inode, place + "/", way, depth + 1);
      }
    }
    if (hasCode && !named.isFile()) {
      reader.passed(file, named);
    }
    return hasCode;
  }

  private void postpone(Way way) {
    waiting.put(way.place, way);
    if (ways.size() + waiting.size() > MOST_NAMES) {
      waiting.remove(waiting.lastKey());
    }
  }

  /** Their names without the suffix. */
  private Set<String> archivesIn(File folder) throws IOException {
    Set<String> stems = new HashSet<>();
    if (reader.counts(".jar")) {
      try (Folder names = new Folder(folder)) {
        for (String name = names.next(); name != null; name = names.next()) {
          if (Archive.isArchive(name) && stems.size() < MOST_NAMES) {
            stems.add(name.substring(0, name.length() - Archive.SUFFIX_LENGTH));
          }
        }
      }
    }
    return stems;
  }

  /** A service that runs in {@code /} has these mazes below its default class path. */
  private static boolean isKernels(Inode folder, Inode parent) {
    return folder.device != parent.device
        && (isOn(folder, "/proc/self") || isOn(folder, "/sys/kernel"));
  }

  private static boolean isOn(Inode inode, String sameFileSystem) {
    Inode other = Inode.of(new File(sameFileSystem));
    return other != null && other.device == inode.device;
  }
}
