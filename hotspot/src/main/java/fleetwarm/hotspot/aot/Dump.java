package fleetwarm.hotspot.aot;

import java.io.File;
import java.io.IOException;
import java.lang.module.ModuleFinder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Has a JVM that runs none of the service's code make the folder's draft, from the jars and a list
 * of names. So the cache holds none of the service's values, and a wrong list costs only time.
 *
 * <p>The cache lies on top of the JDK's own archive. One that stood alone would hold objects, among
 * them each literal of its classes, which a start would find interned.
 */
record Dump(Order order, AotFolder folder) {
  private static final int LAST_CHARS_SHOWN = 1000;
  private static final Pattern OF_BUILT_IN_LOADER = Pattern.compile("[^@# ][^ ]*( id: [^ ]*)?");

  /** Takes what {@code -XX:DumpLoadedClassList} has written so far. */
  void make(String classes) throws IOException, InterruptedException {
    Launcher.Answer dump = new Launcher(order).runJava(onTopOfTheJdks(choose(classes)));
    String output = dump.output();
    if (output.contains(Preload.NO_ARCHIVE)) {
      throw new IOException(
          "made no AOT cache: "
              + Preload.NO_ARCHIVE
              + ". Give jlink --generate-cds-archive, or run 'java -Xshare:dump' with them.");
    }
    if (!dump.succeeded() || !folder.draft().isFile()) {
      String end = output.substring(Math.max(0, output.length() - LAST_CHARS_SHOWN));
      throw new IOException("the JVM made no AOT cache: " + end);
    }
  }

  /** A start needs the maker's class path, but not its module path, so our class goes there. */
  private List<String> onTopOfTheJdks(String list) throws IOException {
    List<String> words = command();
    words.removeIf(word -> word.startsWith("--add-modules"));
    words.add("-XX:ArchiveClassesAtExit=" + Order.encode(folder.draft().getPath()));
    words.add(
        "--module-path=" + Order.encode(PreloadModule.write(folder.draft("preload")).getPath()));
    words.add("--add-modules=" + String.join(",", systemRoots()));
    words.add("--add-opens=java.base/java.lang.invoke=preload");
    words.add("--add-exports=java.base/jdk.internal.misc=preload");
    words.addAll(List.of("-m", "preload/" + Preload.class.getName(), list));
    return words;
  }

  /** A class of any further module would be cached in place of its namesake in a jar. */
  private List<String> systemRoots() {
    List<String> roots = new ArrayList<>(List.of(order.get("module").split("/", -1)[0]));
    for (String option : order.all("option")) {
      if (option.startsWith("--add-modules=")) {
        roots.addAll(List.of(option.substring(option.indexOf('=') + 1).split(",", -1)));
      }
    }
    roots.removeIf(
        name -> !name.equals("ALL-SYSTEM") && ModuleFinder.ofSystem().find(name).isEmpty());
    roots.add("ALL-DEFAULT");
    return roots;
  }

  private List<String> command() throws IOException {
    List<String> words = new ArrayList<>();
    words.add(order.get("jdk") + "/bin/java");
    words.add("@" + order.get("home") + "/conf/aot.options");
    words.addAll(order.all("layout"));
    words.addAll(order.all("option"));
    // Another agent would get none of the service's classes from the cache: see OtherAgents.
    if (order.all("agent").isEmpty()) {
      String jar = order.get("jar");
      addIfGiven(words, "-cp", jar.isEmpty() ? upToLastJar(order.get("class-path")) : jar);
    }
    return words;
  }

  private static void addIfGiven(List<String> words, String option, String value) {
    if (!value.isEmpty()) {
      words.addAll(List.of(option, value));
    }
  }

  /**
   * Classes of the service's own loaders are left out: the JVM would know them by a CRC alone. So
   * are its lambda forms, which would change classes of the JDK that a seeder's code has claims on.
   * Another agent may change the classes of lambdas as the JDK makes them, so then those are too.
   */
  private String choose(String classes) throws IOException {
    StringBuilder chosen = new StringBuilder();
    copy(Contents.read(new File(order.file("jdk"), "lib/classlist")), List.of("@lambda-"), chosen);
    if (order.get("module-path").isEmpty()) {
      copy(classes, order.all("agent").isEmpty() ? List.of("@lambda-proxy ") : List.of(), chosen);
    } else {
      copy(ofTheJdk(classes), List.of(), chosen);
    }
    File file = folder.draft("cache.list");
    Contents.write(file, chosen.toString());
    return Order.encode(file.getPath());
  }

  /**
   * A cached class of the module path would get another package and code source than a loaded one.
   * And one of the class path would bring its supertypes along.
   */
  private static String ofTheJdk(String list) {
    Set<String> packages = new HashSet<>();
    ModuleFinder.ofSystem()
        .findAll()
        .forEach(each -> packages.addAll(each.descriptor().packages()));
    return Pattern.compile("(?m)^([^ \\n]*)/.*\\n|^.*\\n")
        .matcher(list)
        .replaceAll(
            line ->
                line.group(1) != null && packages.contains(line.group(1).replace('/', '.'))
                    ? "$0"
                    : "");
  }

  /**
   * The last line of a list that is still being written may be a part of one. Of the lines that
   * name no class, those stay that start with one of the extras.
   */
  private static void copy(String list, List<String> extras, StringBuilder to) {
    for (String line : list.substring(0, list.lastIndexOf('\n') + 1).split("\n", -1)) {
      if (extras.stream().anyMatch(line::startsWith)) {
        to.append(line).append('\n');
      } else if (OF_BUILT_IN_LOADER.matcher(line).matches()) {
        to.append(line, 0, (line + " ").indexOf(' ')).append('\n');
      }
    }
  }

  /** The JVM refuses a cache whose path has a folder with files, but lets a start add to it. */
  private static String upToLastJar(String classPath) throws IOException {
    List<String> entries = new ArrayList<>(List.of(classPath.split(":", -1)));
    while (!entries.isEmpty()) {
      File last = new File(Order.decode(entries.getLast()));
      if (last.isFile() || !AotSources.jarsUnder(last).isEmpty()) {
        break;
      }
      entries.removeLast();
    }
    return String.join(":", entries);
  }
}
