package fleetwarm.hotspot.fingerprint;

import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** How a JVM was started, and so where its code lies. */
public final class Launch {
  private static final String BOOT_LOADER = "org.springframework.boot.loader.";

  final Start start;
  final Declared declared;
  private final Packaging packaging;
  private final Properties properties;
  private final UnaryOperator<String> environment;
  private final List<String> arguments;

  /**
   * Notes which files the paths lead to, and reads none of them. Make it as early as can be.
   *
   * @param properties the system properties, from before the service could change them
   * @param environment gives "" for a variable that is not set
   * @param arguments the JVM's options, from its command line, files and variables
   */
  public Launch(
      Properties properties,
      UnaryOperator<String> environment,
      List<String> arguments,
      Declared declared,
      long startedAtMs) {
    this.properties = properties;
    this.environment = environment;
    this.arguments = arguments;
    start = new Start(startedAtMs);
    packaging = new Packaging(this, declared);
    this.declared = declared.withNotCode(packaging.notCode);
    try {
      addRootsTo(start, classPath());
    } catch (IOException e) {
      throw new AssertionError("the start reads no file", e);
    }
    for (File jar : agentJars()) {
      start.addEntry(jar);
    }
  }

  /**
   * Tells whether its code must be read at once, as no time would show that a deploy came later.
   */
  public boolean hasForeignClock() {
    return start.hasForeignClock();
  }

  String property(String name) {
    return properties.getProperty(name, "");
  }

  /** The JVM's own paths, those of its {@link Packaging}, and then those of {@code --code}. */
  void addRootsTo(Roots roots, List<File> classPath) throws IOException {
    roots.beginKind("boot");
    for (String path : values("-Xbootclasspath/a:")) {
      addPath(path, roots);
    }
    for (String patch : values("--patch-module=")) {
      roots.beginKind("patch of ".concat(patch.substring(0, patch.indexOf('=') + 1)));
      for (String entry : patch.substring(patch.indexOf('=') + 1).split(File.pathSeparator)) {
        // The VM reads the patches of the boot loader's modules, and Java code those of the rest.
        roots.addEntry(new File(entry));
        roots.addEntry(inUserFolder(new File(entry)));
      }
    }
    roots.beginKind("class path");
    for (File entry : classPath) {
      roots.addEntry(inUserFolder(entry));
    }
    roots.beginKind("upgrade");
    addTrees(property("jdk.module.upgrade.path"), roots);
    roots.beginKind("module path");
    addTrees(property("jdk.module.path"), roots);
    packaging.addTo(roots);
    roots.beginKind("code");
    for (File root : declared.code()) {
      roots.addTree(inCurrentFolder(root));
    }
  }

  /** An empty entry is the current folder. So is an empty path, unless a module is run. */
  List<File> classPath() {
    String path = properties.getProperty("java.class.path");
    List<File> entries = new ArrayList<>();
    if (path != null && (!path.isEmpty() || property("jdk.module.main").isEmpty())) {
      for (String entry : path.split(File.pathSeparator, -1)) {
        entries.add(new File(entry.isEmpty() ? "." : entry));
      }
    }
    return entries;
  }

  /** The same, with the jars of each wildcard in the order of their names. */
  List<File> sortedClassPath() throws IOException {
    List<File> entries = classPath();
    Wildcards.sort(entries, environment);
    return entries;
  }

  /** The same classes have other shapes in a module. */
  boolean hasModulePath() {
    return !property("jdk.module.path").isEmpty();
  }

  /** That of {@code -jar}, or null. */
  @Nullable Manifest mainJar() throws IOException {
    String path = property("java.class.path");
    File file = new File(path);
    return (property("sun.java.command") + " ").startsWith(path + " ") && file.isFile()
        ? Manifest.of(file)
        : null;
  }

  /** The class that the java command loads, unless it runs a module. Empty if a jar names none. */
  public String firstClass() throws IOException {
    Manifest jar = mainJar();
    String command = property("sun.java.command") + " ";
    String name =
        jar != null ? jar.attribute("Main-Class") : command.substring(0, command.indexOf(' '));
    return name.trim().replace('/', '.');
  }

  /** Without the service's own arguments, which may be secret. */
  String mainClass(@Nullable Manifest mainJar) throws IOException {
    if (mainJar != null) {
      String inner = mainJar.attribute("Start-Class");
      return inner.isEmpty() ? mainJar.attribute("Main-Class") : inner;
    }
    String command = property("sun.java.command") + " ";
    String first = command.substring(0, command.indexOf(' '));
    String inner = first.startsWith(BOOT_LOADER) ? unpackedStartClass() : "";
    return inner.isEmpty() ? first.substring(first.lastIndexOf('/') + 1) : inner;
  }

  private String unpackedStartClass() throws IOException {
    for (File entry : classPath()) {
      String inner = Manifest.ofUnpacked(inUserFolder(entry)).attribute("Start-Class");
      if (!inner.isEmpty()) {
        return inner;
      }
    }
    return "";
  }

  /** Those of agents, and what they have put on the boot class path. */
  List<File> toolJars() {
    List<File> jars = agentJars();
    for (String path : values("-Xbootclasspath/a:")) {
      for (String entry : path.split(File.pathSeparator)) {
        jars.add(new File(entry));
      }
    }
    return jars;
  }

  List<File> agentJars() {
    List<File> jars = new ArrayList<>();
    for (String argument : arguments) {
      for (String option : List.of("-javaagent:", "-agentlib:instrument=")) {
        if (argument.startsWith(option)) {
          jars.add(new File(withoutOptions(argument.substring(option.length()))));
        }
      }
    }
    return jars;
  }

  /** Native agents, by the names of their files. */
  List<String> agentLibraries() {
    List<String> names = new ArrayList<>();
    for (String option : List.of("-agentlib:", "-agentpath:")) {
      for (String value : values(option)) {
        if (!value.contains("/hotspot/start.so=")) {
          names.add(new File(withoutOptions(value)).getName());
        }
      }
    }
    names.removeAll(List.of("instrument"));
    return names;
  }

  private List<String> values(String option) {
    List<String> values = new ArrayList<>();
    for (String argument : arguments) {
      if (argument.startsWith(option)) {
        values.add(argument.substring(option.length()));
      }
    }
    return values;
  }

  private static String withoutOptions(String agent) {
    int equals = agent.indexOf('=');
    return equals < 0 ? agent : agent.substring(0, equals);
  }

  private static void addPath(String path, Roots roots) throws IOException {
    for (String entry : path.split(File.pathSeparator)) {
      roots.addEntry(new File(entry));
    }
  }

  private void addTrees(String path, Roots roots) throws IOException {
    for (String entry : path.split(File.pathSeparator)) {
      roots.addTree(inUserFolder(new File(entry)));
    }
  }

  /** Loaders resolve a relative path against {@code user.dir}, which an option can move. */
  File inUserFolder(File entry) {
    return isMoved(entry) ? new File(property("user.dir"), entry.getPath()) : entry;
  }

  /** Or else what a jar's manifest names would be looked for below {@code user.dir}. */
  private File inCurrentFolder(File root) {
    if (!isMoved(root)) {
      return root;
    }
    File absolute = new File(Inode.currentFolder(), root.getPath());
    return Objects.equals(Inode.of(absolute), Inode.of(root)) ? absolute : root;
  }

  /** Tells whether a path starts at one folder for loaders, and at another for the kernel. */
  private boolean isMoved(File entry) {
    File folder = new File(property("user.dir"));
    return !entry.isAbsolute()
        && !entry.getPath().isEmpty()
        && folder.isAbsolute()
        && !Objects.equals(Inode.of(folder), Inode.of(new File(".")));
  }
}
