package fleetwarm.hotspot.fingerprint;

import java.io.File;
import java.util.ArrayList;
import java.util.List;

/**
 * What the operator has said of files. A relative path starts at the current folder.
 *
 * @param code roots of the build, beside the JVM's own paths
 * @param plugins no part of the build, but their classes may be shared under their claims
 * @param notCode no part of the build, and not shared
 */
public record Declared(List<File> code, List<File> plugins, List<File> notCode) {
  /** Tells whether a file or folder is itself declared, so that no root holds it. */
  boolean leavesOut(Inode inode) {
    return isAny(plugins, inode) || isAny(notCode, inode);
  }

  /** The same, with more files that are not code. */
  Declared withNotCode(List<File> more) {
    List<File> all = new ArrayList<>(notCode);
    all.addAll(more);
    return new Declared(code, plugins, all);
  }

  /** Tells whether a file lies in any of these paths. */
  boolean mentions(File file) {
    return holds(code, file) || allows(file);
  }

  /** Tells whether a seeder may load classes from a file that the build lacks. */
  boolean allows(File file) {
    return holds(plugins, file) || holds(notCode, file);
  }

  boolean isPlugin(File file) {
    return holds(plugins, file) && !holds(notCode, file);
  }

  /** A loader may give a path that leads nowhere, so names are compared as well as files. */
  private static boolean holds(List<File> declared, File file) {
    for (File step = declared.isEmpty() ? null : absolute(file);
        step != null;
        step = step.getParentFile()) {
      Inode inode = Inode.of(step);
      for (File one : declared) {
        if (inode != null ? inode.equals(Inode.of(one)) : step.equals(absolute(one))) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean isAny(List<File> declared, Inode inode) {
    for (int i = 0; i < declared.size(); i++) {
      if (inode.equals(Inode.of(declared.get(i)))) {
        return true;
      }
    }
    return false;
  }

  static File absolute(File file) {
    return Manifest.withoutDots(
        file.isAbsolute() ? file : new File(Inode.currentFolder(), file.getPath()));
  }
}
