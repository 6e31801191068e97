package fleetwarm.hotspot.fingerprint;

import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the roots that Quarkus, Spring Boot and Tomcat load beside the class path, where each
 * packages them by default. It reads none of their settings. If those put code elsewhere, a seeder
 * meets a {@link Strays stray} and names it.
 */
final class Packaging {
  private static final String TOMCAT = "org.apache.catalina.startup.Bootstrap ";
  private static final String BOOT_LAUNCHERS = "org.springframework.boot.loader.";
  private static final String QUARKUS = "io.quarkus.bootstrap.runner.QuarkusEntryPoint ";
  private static final String QUARKUS_INDEX = "quarkus/quarkus-application.dat";
  private static final String BOOT_INDEX = "-INF/classpath.idx";
  private static final long SECOND_NS = 1_000_000_000;
  private static final List<String> IN_QUARKUS =
      List.of("app", "lib/main", "quarkus", QUARKUS_INDEX);
  private static final List<String> IN_A_WAR = List.of("WEB-INF/classes", "WEB-INF/lib");
  private static final List<String> IN_BOOT =
      List.of(
          "BOOT-INF/classes",
          "BOOT-INF/classpath.idx",
          "BOOT-INF/lib",
          "WEB-INF/classpath.idx",
          "WEB-INF/classes",
          "WEB-INF/lib",
          "WEB-INF/lib-provided");

  /** By their places in the package, which count for the build as their own paths do not. */
  private final Map<String, File> roots = new TreeMap<>();

  /** For each root that counts only if it differs from an archive, its application's folder. */
  private final Map<File, File> besideArchives = new HashMap<>();

  /** Where the framework generates classes. */
  final List<File> notCode = new ArrayList<>();

  private final Launch launch;
  private final Declared declared;

  /** It leaves out whatever lies in a path that the operator has declared. */
  Packaging(Launch launch, Declared declared) {
    this.launch = launch;
    this.declared = declared;
    String command = launch.property("sun.java.command").replace('/', '.').concat(" ");
    List<File> classPath = launch.classPath();
    try {
      if (command.startsWith(TOMCAT)) {
        findInTomcat();
      } else if (command.startsWith(BOOT_LAUNCHERS)) {
        findInUnpackedBoot(classPath);
      } else if (classPath.size() == 1 || command.startsWith(QUARKUS)) {
        for (int i = 0; i < classPath.size() && roots.isEmpty(); i++) {
          findInQuarkus(launch.inUserFolder(classPath.get(i)));
        }
      }
    } catch (IOException unreadable) {
      // What the service loads from there is a stray.
    }
  }

  /** Spring Boot gives its Tomcat a new {@code tomcat.PORT.NUMBER} at each start, for its pages. */
  static boolean isInBootsWorkFolder(File folder) {
    String path = folder.getPath();
    int work = path.lastIndexOf("/work/Tomcat/");
    return work > 0 && path.startsWith("tomcat.", path.lastIndexOf('/', work - 1) + 1);
  }

  void addTo(Roots all) throws IOException {
    File lastCompared = null;
    boolean isCopy = false;
    for (Map.Entry<String, File> root : roots.entrySet()) {
      File application = besideArchives.get(root.getValue());
      if (application != null && !application.equals(lastCompared)) {
        lastCompared = application;
        isCopy = all.isUnpackedArchive(application, IN_A_WAR);
      }
      if (application == null || !isCopy) {
        all.beginKind(root.getKey());
        if (root.getKey().endsWith(BOOT_INDEX) || root.getKey().endsWith(QUARKUS_INDEX)) {
          all.addIndex(root.getValue());
        } else {
          all.addTree(root.getValue());
        }
      }
    }
  }

  /** A fast-jar's launcher lies beside the index of its other jars. */
  private void findInQuarkus(File launcher) throws IOException {
    Inode inode = Inode.at(launcher);
    File real = inode != null && inode.isLink() ? FileNames.canonical(launcher) : launcher;
    File home = real.getParent() != null ? real.getParentFile() : new File(".");
    if (Inode.of(new File(home, QUARKUS_INDEX)) != null) {
      addAll("Quarkus", home, IN_QUARKUS);
    }
  }

  /** A launcher of Spring Boot loads from the folder that holds its own class. */
  private void findInUnpackedBoot(List<File> classPath) {
    for (File entry : classPath) {
      File home = launch.inUserFolder(entry);
      if (Inode.of(new File(home, BOOT_LAUNCHERS.replace('.', '/'))) != null) {
        addAll("Spring Boot", home, IN_BOOT);
        return;
      }
    }
  }

  private void findInTomcat() throws IOException {
    File home = folderOf("catalina.home", new File("."));
    File base = folderOf("catalina.base", home);
    add("Tomcat's home", new File(home, "lib"));
    if (!base.equals(home)) {
      add("Tomcat's base", new File(base, "lib"));
    }
    File work = new File(base, "work");
    if (!declared.mentions(work)) {
      notCode.add(work);
    }
    File webapps = new File(base, "webapps");
    try (Folder folder = new Folder(webapps)) {
      for (String name = folder.next(); name != null; name = folder.next()) {
        File application = new File(webapps, name);
        if (Inode.of(new File(base, "webapps-javaee/".concat(name))) != null) {
          continue; // Tomcat writes it from that one, so a first start would lack it.
        }
        if (FileNames.isFile(application) && Archive.isArchive(name)) {
          add("webapps/".concat(name), application);
        } else {
          addApplication("webapps/".concat(name), application);
        }
      }
    }
  }

  private void addApplication(String owner, File application) {
    File archive = Archive.beside(application);
    if (!isWrittenByTomcat(application, archive == null ? null : Inode.of(archive))) {
      addAll(owner, application, IN_A_WAR);
      if (archive != null) {
        for (String place : IN_A_WAR) {
          besideArchives.put(new File(application, place), application);
        }
      }
    }
  }

  /**
   * Tomcat marks a folder that it has unpacked with the time of its WAR, which may lie anywhere. It
   * unpacks anew if the times differ, and otherwise runs what the folder holds.
   */
  private boolean isWrittenByTomcat(File application, @Nullable Inode warBeside) {
    Inode mark = Inode.of(new File(application, "META-INF/war-tracker"));
    if (mark != null
        && (warBeside == null || mark.writtenNs / SECOND_NS != warBeside.writtenNs / SECOND_NS)) {
      return true;
    }
    Inode inner = Inode.of(new File(application, "WEB-INF"));
    return inner != null && launch.start.isSinceStart(inner.writtenNs);
  }

  private File folderOf(String property, File otherwise) {
    String path = launch.property(property);
    return Declared.absolute(launch.inUserFolder(path.isEmpty() ? otherwise : new File(path)));
  }

  private void addAll(String owner, File home, List<String> places) {
    for (String place : places) {
      add(owner.concat("/").concat(place), new File(home, place));
    }
  }

  private void add(String place, File root) {
    if (Inode.of(root) != null && !declared.mentions(root)) {
      roots.put(place, root);
    }
  }
}
