package fleetwarm.hotspot.aot;

import java.io.File;
import java.io.IOException;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.StringTokenizer;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;

/**
 * Lists every place that a service's classes may come from, so that a start can do without an AOT
 * cache once one has changed. Each line is a kind and a path:
 *
 * <ul>
 *   <li>{@code jar}: its bytes and its time count.
 *   <li>{@code agent}: its bytes count, and it is the jar of another agent.
 *   <li>{@code link}: where it really lies counts.
 *   <li>{@code absent}: it must stay so.
 *   <li>{@code folder}: the names in it count.
 *   <li>{@code jars}: the names of the jars in it count, and their order.
 * </ul>
 */
public final class AotSources {
  private final List<String> lines = new ArrayList<>();
  private final Set<File> seen = new HashSet<>();

  /**
   * Folders and absent entries count only if a jar follows or a manifest names them. The maker is
   * not given the others.
   */
  private final List<String> pending = new ArrayList<>();

  private AotSources() {}

  static List<String> list(Order order) throws IOException {
    String modulePath = Order.decode(order.get("module-path"));
    List<String> lines =
        list(Order.decode(order.get("jar")), Order.decode(order.get("class-path")), modulePath);
    for (String agent : order.all("agent")) {
      if (!modulePath.isEmpty()) {
        throw new IOException("none is known to be right with a module path beside an agent");
      }
      lines.add(agentsLine(new File(Order.decode(agent))));
    }
    return lines;
  }

  static List<String> list(String jar, String classPath, String modulePath) throws IOException {
    AotSources sources = new AotSources();
    if (!jar.isEmpty()) {
      refuseAgent(new File(jar));
    }
    for (String entry : modulePath.isEmpty() ? new String[0] : entriesOf(modulePath)) {
      sources.addModules(new File(entry));
    }
    for (String entry : jar.isEmpty() ? entriesOf(classPath) : new String[] {jar}) {
      sources.addClassPathEntry(entry);
    }
    if (sources.seen.isEmpty()) {
      throw new IOException("it needs jars, named by -jar, -cp or -p");
    }
    SignedPackages.requireUnshared(sources.seen);
    return sources.lines;
  }

  private static String[] entriesOf(String path) {
    return Arrays.stream(path.split(File.pathSeparator, -1))
        .map(entry -> entry.isEmpty() ? "." : entry)
        .toArray(String[]::new);
  }

  private static void refuseAgent(File file) throws IOException {
    try (JarFile jar = open(file)) {
      if (attributesOf(jar).getValue("Launcher-Agent-Class") != null) {
        throw new IOException(file + " starts an agent of its own");
      }
    }
  }

  /**
   * Beside an agent, a cache holds only the JDK's classes. The agent is shown the same bytes of
   * each, but a supertype comes before its subtype, and not within the subtype's loading. One agent
   * is known not to depend on that order: journal/aot-cache-from-a-list.md.
   */
  private static String agentsLine(File file) throws IOException {
    try (JarFile jar = open(file)) {
      if (!KnownAgent.isIn(jar) || attributesOf(jar).getValue("Boot-Class-Path") != null) {
        throw new IOException("none is known to be right with the agent in " + file);
      }
    }
    return line("agent", file);
  }

  private void addModules(File entry) throws IOException {
    if (!entry.isAbsolute()) {
      // The cache holds each module's absolute address, from which its resources are read.
      lines.add(line("link", new File(".")));
    }
    if (entry.isFile()) {
      addJar(entry);
    } else if (entry.isDirectory()) {
      lines.add(line("folder", entry));
      for (File file : filesIn(entry)) {
        if (file.isDirectory() || file.getName().equals("module-info.class")) {
          throw new IOException(entry + " is on the module path, and holds more than jars");
        } else if (isJar(file)) {
          addJar(file);
        }
      }
    } else {
      lines.add(line("absent", entry));
    }
  }

  private void addClassPathEntry(String entry) throws IOException {
    File file = new File(entry);
    if (!file.getName().equals("*")) {
      addNamed(file);
      return;
    }
    lines.add(line("jars", folderOf(file)));
    for (File each : jarsUnder(file)) {
      addNamed(each);
    }
  }

  /** Those that a wildcard stands for, and none for any other entry. */
  static List<File> jarsUnder(File entry) {
    return entry.getName().equals("*")
        ? filesIn(folderOf(entry)).stream().filter(AotSources::isJar).toList()
        : List.of();
  }

  private static File folderOf(File wildcard) {
    return Objects.requireNonNullElse(wildcard.getParentFile(), new File("."));
  }

  /** The JVM follows links in what the class path names, and not in what a manifest does. */
  private void addNamed(File file) throws IOException {
    if (file.isFile()) {
      lines.add(line("link", file));
      file = file.getCanonicalFile();
    }
    addEntry(file);
  }

  private void addEntry(File file) throws IOException {
    if (!file.isFile()) {
      pending.add(line(file.isDirectory() ? "folder" : "absent", file));
      return;
    }
    countPending("comes before a jar");
    for (var urls = new StringTokenizer(addJar(file)); urls.hasMoreTokens(); ) {
      addFromManifest(resolve(file, urls.nextToken()));
    }
  }

  /** A cached class would name the link's target as its source, and a loaded one the link. */
  private void addFromManifest(File file) throws IOException {
    if (file.isFile()) {
      if (!file.getCanonicalFile().equals(file)) {
        throw new IOException("a manifest names " + file + ", which lies behind a link");
      }
      lines.add(line("link", file));
    }
    addEntry(file);
    countPending("is named by a manifest");
  }

  private void countPending(String why) throws IOException {
    for (String place : pending) {
      File folder = new File(place.substring(place.indexOf(' ') + 1));
      if (!filesIn(folder).isEmpty()) {
        throw new IOException(folder + " " + why + ", and is not empty");
      }
    }
    lines.addAll(pending);
    pending.clear();
  }

  /** Returns its manifest's class path, if the jar is new. */
  private String addJar(File file) throws IOException {
    if (!seen.add(file.getAbsoluteFile())) {
      return "";
    }
    lines.add(line("jar", file));
    try (JarFile jar = open(file)) {
      refuseOddManifest(jar);
      return Objects.requireNonNullElse(attributesOf(jar).getValue("Class-Path"), "");
    }
  }

  /** A loader finds the manifest however it is spelt, but a cached class would have none. */
  private static void refuseOddManifest(JarFile jar) throws IOException {
    for (String name : jar.stream().map(JarEntry::getName).toList()) {
      if (name.equalsIgnoreCase(JarFile.MANIFEST_NAME) && !name.equals(JarFile.MANIFEST_NAME)) {
        throw new IOException(jar.getName() + " has " + name + "; spell that in capitals");
      }
    }
  }

  private static File resolve(File jar, String url) throws IOException {
    try {
      return new File(jar.toURI().resolve(new URI(url)));
    } catch (URISyntaxException | IllegalArgumentException e) {
      throw new MalformedURLException("the manifest of " + jar + " names " + url + ", no file");
    }
  }

  static JarFile open(File file) throws IOException {
    try {
      return new JarFile(file, false);
    } catch (IOException e) {
      throw new IOException("cannot read the jar " + file + ": " + e.getMessage(), e);
    }
  }

  private static Attributes attributesOf(JarFile jar) throws IOException {
    return Objects.requireNonNullElseGet(jar.getManifest(), Manifest::new).getMainAttributes();
  }

  private static boolean isJar(File file) {
    return file.getName().toLowerCase(Locale.ROOT).endsWith(".jar");
  }

  private static List<File> filesIn(File folder) {
    return Arrays.stream(Objects.requireNonNullElse(folder.listFiles(), new File[0]))
        .sorted()
        .toList();
  }

  private static String line(String kind, File file) throws IOException {
    if (file.getPath().contains("\n")) {
      throw new IOException("a path has a line break: " + file);
    }
    // No tool then takes the path for an option.
    return kind + (file.isAbsolute() ? " " : " ./") + file;
  }
}
