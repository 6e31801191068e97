package fleetwarm.hotspot.fingerprint;

import fleetwarm.protocol.Hash;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.List;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/** Compares a folder with the archive of its name, so that unpacking does not change a build. */
final class Copy implements Tree.Reader {
  private final Start start;
  private final List<String> parts;
  private boolean hasNewFiles;

  private Copy(Start start, List<String> parts) {
    this.start = start;
    this.parts = parts;
  }

  /**
   * Tells whether it had just the archive's code at the start, or has been filled only since.
   *
   * @param parts the folders in it that are compared, or none for all of it
   */
  static boolean isOfArchive(File folder, List<String> parts, Launch launch) throws IOException {
    File archive = Archive.beside(folder);
    Inode packed = archive == null ? null : Inode.of(archive);
    Inode inode = Inode.of(folder);
    if (archive == null || packed == null || inode == null || launch.declared.leavesOut(packed)) {
      return false;
    }
    Copy copy = new Copy(launch.start, parts);
    try (Digests expected = new Digests()) {
      Hash found = Tree.digest(folder, inode, copy, launch.declared);
      if (found == null) {
        return copy.hasNewFiles || launch.start.isSinceStart(inode.changedNs);
      }
      Archive.addUnpacked(archive, parts, expected, /* placed= */ true);
      return found.equals(expected.ofAll());
    } catch (ZipException | FileNotFoundException noArchiveOrBeingReplaced) {
      return false;
    }
  }

  @Override
  public boolean counts(String fileName) {
    return Archive.isCode(fileName);
  }

  @Override
  public @Nullable Hash read(File file, Inode inode, String place) throws IOException {
    if (!Archive.liesIn(parts, place)) {
      return null;
    } else if (start.isNew(file, inode)) {
      hasNewFiles = true;
      return null;
    }
    return Hashes.of(file);
  }

  @Override
  public boolean enters(File folder, boolean liesBesideArchive) {
    return true;
  }

  @Override
  public void passed(File step, Inode inode) {}
}
