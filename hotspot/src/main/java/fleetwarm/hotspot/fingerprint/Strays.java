package fleetwarm.hotspot.fingerprint;

import fleetwarm.hotspot.vm.ClassSum;
import java.io.File;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the files that a seeder has loaded classes from, though no root holds them and the operator
 * has not declared them. Two builds may differ in just such a <em>stray</em>.
 */
public final class Strays {
  private static final int MOST_PLACES = 1000;
  private static final String SOURCE = ".java";

  private final Coverage coverage;

  /**
   * Where covered code was found. A class with no file there passes: a generated one often has the
   * location of another, and a container may delete its copies before the next look.
   */
  private final Set<File> folders = new HashSet<>();

  /** The archives that were covered at some look. */
  private final Set<File> archives = new HashSet<>();

  public Strays(Coverage coverage) {
    this.coverage = coverage;
  }

  /**
   * Returns what the operator must do about the file of a class, or null if that is no stray. It
   * takes the {@link ClassSum} too.
   */
  public @Nullable String adviceFor(Location location, String className, long sum) {
    File file = location.file();
    if (file.isDirectory()) {
      File classFile = location.classFile(className);
      return Packaging.isInBootsWorkFolder(file) && !wasThere(classFile)
          ? null
          : adviceFor(classFile, file, sum);
    }
    File absolute = file.getAbsoluteFile();
    if (file.getName().endsWith(SOURCE)) {
      // "java Main.java" gives the location of that file to all that it compiles.
      String source = className.split("\\$", -1)[0].replace('.', '/').concat(SOURCE);
      for (File root = absolute.getParentFile(); root != null; root = root.getParentFile()) {
        if (new File(root, source).isFile()) {
          return adviceFor(new File(root, source), root, sum);
        }
      }
    }
    File folder = absolute.getParentFile();
    File root = folder != null && Archive.isCode(file.getName()) ? folder : file;
    String advice = adviceFor(file, root, sum);
    boolean isGenerated = advice != null && !file.exists() && OpenJars.lacks(file, className);
    return isGenerated ? adviceFor(file, root, ClassSum.UNKNOWN) : advice;
  }

  private @Nullable String adviceFor(File file, File root, long sum) {
    if (coverage.launch.declared.allows(file) || isJdks(file)) {
      return null;
    } else if (isCovered(file)) {
      remember(folders, root);
      if (Archive.isArchive(file.getName())) {
        remember(archives, file);
      }
      return null;
    }
    Inode inode = Inode.of(file);
    if (inode == null && folders.contains(root) && mayHaveBeenCovered(file, sum)) {
      return null;
    }
    String otherwise = "declare it with --plugin-path or --not-code";
    File archive = unpackedFrom(root);
    if (archive != null) {
      return "add --code " + archive + ", or " + otherwise;
    } else if (!wasThere(file)) {
      return (root
              + (inode == null
                  ? " no longer holds it, or never did"
                  : " was written since the start"))
          + (". Add --code for the archive that it came from, or " + otherwise);
    }
    return "add --code " + root + ", or " + otherwise;
  }

  /** Compilers read the JDK's image through this jar, for which the JDK's version stands. */
  private boolean isJdks(File file) {
    Inode inode = file.getName().equals("jrt-fs.jar") ? Inode.of(file) : null;
    return inode != null
        && inode.equals(
            Inode.of(new File(coverage.launch.property("java.home"), "lib/jrt-fs.jar")));
  }

  /** An archive that has gone before the first look is known by its name and its classes. */
  private boolean mayHaveBeenCovered(File gone, long sum) {
    if (!Archive.isArchive(gone.getName()) || archives.contains(gone)) {
      return true;
    }
    try {
      return coverage.namesakes.have(gone.getName(), sum);
    } catch (IOException e) {
      return false;
    }
  }

  private static void remember(Set<File> places, File place) {
    if (places.size() < MOST_PLACES) {
      places.add(place);
    }
  }

  /** The archive beside a folder on the way, unless a root holds it already; or null. */
  private @Nullable File unpackedFrom(File folder) {
    for (File step = folder; step != null; step = step.getParentFile()) {
      File archive = Archive.beside(step);
      try {
        if (archive != null
            && wasThere(archive)
            && !isCovered(archive)
            && Copy.isOfArchive(step, List.of(), coverage.launch)) {
          return archive;
        }
      } catch (IOException e) {
        return null;
      }
    }
    return null;
  }

  private boolean wasThere(File file) {
    Inode inode = Inode.of(file);
    return inode != null && !coverage.launch.start.isNew(file, inode);
  }

  private boolean isCovered(File file) {
    try {
      return coverage.has(file);
    } catch (IOException e) {
      return false;
    }
  }
}
