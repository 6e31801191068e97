package fleetwarm.hotspot.fingerprint;

import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.Holds;
import fleetwarm.hotspot.vm.LoadedClasses;
import java.io.File;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds code that this JVM has loaded from a root, and that has left it since. A folder's time only
 * shows that something came or went, which may be a log. So the loaded classes are asked then.
 */
final class Deletions {
  private final Launch launch;

  /** The folders that have gained or lost a name since the start, and in which classes count. */
  private final Set<Inode> ofClasses = new HashSet<>();

  /** Those of them in which archives count too. */
  private final Set<Inode> ofArchives = new HashSet<>();

  Deletions(Launch launch) {
    this.launch = launch;
  }

  void noteFolder(@Nullable Inode folder, boolean countsArchives) {
    if (folder != null && launch.start.isSinceStart(folder.changedNs)) {
      ofClasses.add(folder);
      if (countsArchives) {
        ofArchives.add(folder);
      }
    }
  }

  /** For an entry that a manifest names in vain. */
  void noteAbsent(File entry) {
    noteFolder(nearestAbove(entry), /* countsArchives= */ true);
  }

  /** The file of a loaded class that has gone from one of the noted folders, or null. */
  @Nullable File find() {
    if (ofClasses.isEmpty()) {
      return null;
    }
    Holds.begin();
    try {
      return findAmong(LoadedClasses.all());
    } finally {
      Holds.end();
    }
  }

  private @Nullable File findAmong(Class<?>[] loaded) {
    Map<String, Location> folders = new HashMap<>();
    Set<String> met = new HashSet<>();
    for (Class<?> type : loaded) {
      String url = mayHaveFile(type) ? Location.urlOf(type) : null;
      if (url != null && met.add(url)) {
        Location location = Location.of(url);
        File file = location.file();
        if (file.isDirectory()) {
          folders.put(url, location);
        } else if (hasGone(file, Archive.isArchive(file.getName()) ? ofArchives : ofClasses)) {
          return file;
        }
      }
      Location folder = folders.get(url);
      File file = folder == null ? null : folder.classFile(outermostOf(type.getName()));
      if (file != null && hasGone(file, ofClasses) && wasAskedFor(type)) {
        return file;
      }
    }
    return null;
  }

  private boolean hasGone(File file, Set<Inode> from) {
    return Inode.of(file) == null
        && from.contains(nearestAbove(file))
        && !launch.declared.allows(file);
  }

  /** To ask a proxy for its location would start the JDK's classes for permissions. */
  private static boolean mayHaveFile(Class<?> type) {
    Class<?> parent = type.getSuperclass();
    return !type.isArray()
        && !type.isHidden()
        && !type.getName().contains("_$$")
        && (parent == null || !parent.getName().equals("java.lang.reflect.Proxy"));
  }

  /**
   * The JDK's loaders keep a lock for each name that they were asked for, and read no file without
   * one. So a class without it was handed to them as bytes. Other loaders may work in any way.
   */
  private static boolean wasAskedFor(Class<?> type) {
    ClassLoader loader = type.getClassLoader();
    long locks = Raw.UNSAFE.objectFieldOffset(ClassLoader.class, "parallelLockMap");
    return loader == null
        || loader.getClass().getClassLoader() != null
        || !(Raw.UNSAFE.getReference(loader, locks) instanceof Map<?, ?> asked)
        || asked.containsKey(type.getName());
  }

  /** A generated class mostly has the location of the class whose name it extends. */
  private static String outermostOf(String className) {
    int end = className.indexOf('$', className.lastIndexOf('.') + 2);
    return end < 0 ? className : className.substring(0, end);
  }

  private static @Nullable Inode nearestAbove(File file) {
    Inode found = null;
    for (File step = file.getAbsoluteFile().getParentFile();
        found == null && step != null;
        step = step.getParentFile()) {
      found = Inode.of(step);
    }
    return found;
  }
}
