package fleetwarm.hotspot.fingerprint;

import fleetwarm.protocol.Hash;
import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * The code that a fingerprint covers. Only its classes are the build's. It is known by its content,
 * so a container may unpack or copy it to any place, and no other file can pass for it.
 */
public final class Coverage {
  final Launch launch;

  /** The digests of the files whose classes may travel. */
  private final Digests contents = new Digests();

  private final Digests onClassPath = new Digests();
  private final Set<Hash> archives = new HashSet<>();

  /** When each archive that is known to be covered had last changed. */
  private final Map<Inode, Long> known = new HashMap<>();

  /** The roots' archives whose files are not among the contents yet. Most are never unpacked. */
  private final List<File> packed = new ArrayList<>();

  final Namesakes namesakes = new Namesakes();
  private boolean hasImage;

  Coverage(Launch launch) {
    this.launch = launch;
  }

  /** A class path's folder holds the service's data too, so there a class has just one place. */
  void addFile(Hash content, @Nullable String onlyPlace) {
    contents.add(onlyPlace == null ? content : Hashes.placed(onlyPlace, content));
    if (onlyPlace != null) {
      onClassPath.add(content);
    }
  }

  void addArchive(File file, Inode inode, Hash digest) {
    archives.add(digest);
    namesakes.addRoot(file);
    known.put(inode, inode.changedNs);
    // The last is looked into first.
    packed.add(file.getName().endsWith(".jar") ? 0 : packed.size(), file);
  }

  void addImage() {
    hasImage = true;
  }

  /** Takes the path at which a loader has found it, such as {@code shop/Cart.class}. */
  public boolean hasClass(String entry, byte[] bytes) {
    Hash content = Hash.of(bytes);
    return contents.has(Hashes.placed(entry, content)) || hasContent(content);
  }

  /** Tells whether a root holds this file or archive, or a copy of it. */
  public boolean has(File file) throws IOException {
    Inode inode = Inode.of(file);
    if (inode == null) {
      return false;
    } else if (isArchiveOfARoot(file, inode)) {
      return true;
    }
    Hash content = Hashes.of(file);
    boolean isCovered = onClassPath.has(content) || hasContent(content);
    if (isCovered && !Archive.isClass(file.getName())) {
      known.put(inode, inode.changedNs);
    }
    return isCovered;
  }

  /** Of the runtime image. */
  public boolean hasModule(String name) {
    return hasImage || JdkModules.has(name);
  }

  /** Tells whether a file lies on {@code --plugin-path}. */
  public boolean isPlugin(File file) {
    return launch.declared.isPlugin(file);
  }

  private boolean isArchiveOfARoot(File file, Inode inode) throws IOException {
    if (Long.valueOf(inode.changedNs).equals(known.get(inode))) {
      return true;
    } else if (Archive.isClass(file.getName())) {
      return false;
    }
    try (CodeFile in = new CodeFile(file)) {
      if (!archives.contains(new Archive(file, in).digest)) {
        return false;
      }
    } catch (ZipException noArchive) {
      return false;
    }
    known.put(inode, inode.changedNs);
    return true;
  }

  private boolean hasContent(Hash content) {
    // Each search sorts the contents anew, so each round unpacks twice as many.
    for (int round = 1; !contents.has(content); round *= 2) {
      if (packed.isEmpty()) {
        return false;
      }
      for (int i = 0; i < round && !packed.isEmpty(); i++) {
        unpack(packed.removeLast());
      }
    }
    return true;
  }

  private void unpack(File archive) {
    try (Digests files = new Digests()) {
      Inode inode = Inode.of(archive);
      if (inode != null && isArchiveOfARoot(archive, inode)) {
        Archive.addUnpacked(archive, List.of(), files, /* placed= */ false);
        if (inode.isStill(archive)) {
          contents.addAll(files);
        }
      }
    } catch (IOException e) {
      // One that has gone vouches for no copy.
    }
  }
}
