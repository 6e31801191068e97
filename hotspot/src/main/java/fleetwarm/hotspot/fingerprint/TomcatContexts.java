package fleetwarm.hotspot.fingerprint;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The hosts and contexts in Tomcat's settings. An XML parser would read settings that main may yet
 * make.
 */
final class TomcatContexts {
  private static final String WAR = ".war";
  private static final String OWN_SETTINGS = "META-INF/context.xml";
  private static final String SERVLETS = "WEB-INF/web.xml";
  private static final String SCRATCH_FOLDER = "scratchdir";
  private static final String VALUE = "<param-value>";

  private final Launch launch;
  private final File base;
  private final File webapps;

  /** The folders of applications, by their real paths. */
  private final Map<File, File> appBases = new LinkedHashMap<>();

  /** The same for those that hold Tomcat's own folder, and so the classes that it generates. */
  private final Map<File, File> wideAppBases = new LinkedHashMap<>();

  private final Map<String, File> appBasesByHost = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  /** Each {@code docBase}, by the folder that Tomcat would unpack it into. */
  private final Map<File, File> docBases = new LinkedHashMap<>();

  private final List<File> resources = new ArrayList<>();
  private final List<File> trees = new ArrayList<>();
  private final CompiledPages pages = new CompiledPages();

  private TomcatContexts(Launch launch) throws IOException {
    this.launch = launch;
    base = new File(launch.property("catalina.base"));
    Properties own = Layouts.read(new File(base, "conf/catalina.properties"));
    // Tomcat has found its folders before it reads that file.
    own.remove("catalina.base");
    own.remove("catalina.home");
    launch.expectProperties(own);
    webapps = new File(base, "webapps");
    appBases.put(webapps.getCanonicalFile(), webapps);
    readServer();
    addResources(tags(new File(base, "conf/context.xml")));
    pages.addServer(new File(base, "work"));
    addScratchFolders(text(new File(base, "conf/web.xml")));
  }

  /** Also tells the code where Tomcat unpacks archives and compiles pages. Null without Tomcat. */
  static @Nullable TomcatContexts read(Launch launch, Code code) throws IOException {
    if (launch.property("catalina.base").isEmpty()) {
      return null;
    }
    TomcatContexts contexts = new TomcatContexts(launch);
    // These come first, so that it changes nothing if Tomcat copies their settings into conf.
    contexts.readApplications();
    contexts.readContextFiles();
    contexts.findTrees(code);
    code.leaveOut(contexts.pages);
    return contexts;
  }

  void addTo(Code code) throws IOException {
    for (File tree : trees) {
      code.addTree(tree);
    }
    for (File appBase : wideAppBases.values()) {
      code.addPartOfTree(appBase, applicationsIn(appBase));
    }
    for (File resource : resources) {
      if (holdsTomcat(resource)) {
        code.addPartOfTree(resource, besideTomcat(resource));
      }
    }
  }

  /** What a folder has, but for the folders that are Tomcat's or lead to it. */
  private List<File> besideTomcat(File folder) throws IOException {
    List<File> beside = new ArrayList<>();
    for (File file : filesIn(folder)) {
      boolean isTomcats =
          holdsTomcat(file) || isWithin(file.getCanonicalFile(), base.getCanonicalFile());
      if (file.canRead() && (file.isFile() || !isTomcats)) {
        beside.add(file);
      }
    }
    return beside;
  }

  private void findTrees(Code code) throws IOException {
    trees.addAll(appBases.values());
    for (Map.Entry<File, File> context : docBases.entrySet()) {
      File named = context.getValue();
      boolean isElsewhere = !isInAnAppBase(named);
      // In an appBase, the folder of that name may have been unpacked by now.
      boolean mayLackSuffix = isElsewhere ? !named.exists() : !named.isFile();
      File war = mayLackSuffix ? new File(named + WAR) : named;
      if (war.isFile()) {
        code.expectUnpacked(war, context.getKey());
        trees.add(war);
        addScratchFolders(war.canRead() ? Jar.textIn(war, SERVLETS) : "");
      } else if (isElsewhere) {
        // The rest of such a folder may be the service's data.
        trees.add(new File(named, "WEB-INF"));
        addScratchFolders(text(new File(named, SERVLETS)));
      }
    }
    for (File resource : resources) {
      // Below one that holds Tomcat lie the classes of pages, which may hold secrets.
      if (!holdsTomcat(resource)) {
        trees.add(resource);
      }
    }
  }

  private void readApplications() throws IOException {
    List<File> all = new ArrayList<>(appBases.values());
    all.addAll(wideAppBases.values());
    for (File appBase : all) {
      List<File> applications = applicationsIn(appBase);
      for (File war : applications) {
        if (war.isFile()) {
          addResources(tags(Jar.textIn(war, OWN_SETTINGS)));
          addScratchFolders(Jar.textIn(war, SERVLETS));
        }
      }
      for (File folder : applications) {
        File war = new File(folder + WAR);
        if (!war.isFile() || !Unpacked.isStale(folder, war)) {
          addResources(tags(new File(folder, OWN_SETTINGS)));
          addScratchFolders(text(new File(folder, SERVLETS)));
        }
      }
    }
  }

  /** The web archives, and the folders that have an application's settings or classes. */
  private List<File> applicationsIn(File appBase) throws IOException {
    List<File> applications = new ArrayList<>();
    for (File file : filesIn(appBase)) {
      boolean isApplication =
          file.isFile()
              ? file.getName().endsWith(WAR)
              : new File(file, "WEB-INF").exists() || new File(file, OWN_SETTINGS).exists();
      if (isApplication && file.canRead() && !holdsTomcat(file)) {
        applications.add(file);
      }
    }
    return applications;
  }

  private boolean holdsTomcat(File folder) throws IOException {
    return isWithin(base.getCanonicalFile(), folder.getCanonicalFile());
  }

  private void readServer() throws IOException {
    File appBase = webapps;
    for (String tag : tags(new File(base, "conf/server.xml"))) {
      if (tag.startsWith("<Host ")) {
        appBase = addHost(tag);
      } else if (tag.startsWith("<Context ")) {
        String path = attribute(tag, "path");
        String name = (path.startsWith("/") ? path.substring(1) : path).replace('/', '#');
        addContext(tag, appBase, name.isEmpty() ? "ROOT" : name);
      } else {
        addResources(tag);
      }
    }
  }

  private void readContextFiles() throws IOException {
    for (File engine : filesIn(new File(base, "conf"))) {
      for (File host : filesIn(engine)) {
        File appBase = appBasesByHost.getOrDefault(host.getName(), webapps);
        for (File file : filesIn(host)) {
          String name = file.getName();
          if (name.equals("context.xml.default")) {
            addResources(tags(file));
          }
          for (String tag : name.endsWith(".xml") ? tags(file) : List.<String>of()) {
            if (tag.startsWith("<Context ")) {
              addContext(tag, appBase, name.substring(0, name.lastIndexOf('.')));
            } else {
              addResources(tag);
            }
          }
        }
      }
    }
  }

  private File addHost(String tag) throws IOException {
    addWorkFolder(tag);
    File named = tag.contains(" appBase") ? resolve(base, attribute(tag, "appBase")) : webapps;
    File real = named.getCanonicalFile();
    Map<File, File> known = holdsTomcat(real) ? wideAppBases : appBases;
    known.putIfAbsent(real, named);
    File appBase = known.getOrDefault(real, named);
    appBasesByHost.put(launch.expand(attribute(tag, "name")), appBase);
    return appBase;
  }

  /** Of two with one name, Tomcat runs that of server.xml. */
  private void addContext(String tag, File appBase, String name) {
    addWorkFolder(tag);
    docBases.putIfAbsent(new File(appBase, name), resolve(appBase, attribute(tag, "docBase")));
  }

  private void addWorkFolder(String tag) {
    String path = attribute(tag, "workDir");
    if (!path.isEmpty() && tag.startsWith("<Host ")) {
      pages.addHost(resolve(base, path));
    } else if (!path.isEmpty() && tag.startsWith("<Context ")) {
      pages.addContext(resolve(base, path));
    }
  }

  /** A parameter of the servlet for JSPs takes the place of a context's work folder. */
  private void addScratchFolders(String text) {
    String servlets = withoutComments(text);
    int at = servlets.indexOf(SCRATCH_FOLDER);
    for (; at >= 0; at = servlets.indexOf(SCRATCH_FOLDER, at + 1)) {
      int nameEnd = servlets.indexOf('<', at);
      int value = servlets.indexOf(VALUE, at);
      int end = value < 0 ? -1 : servlets.indexOf('<', value + 1);
      if (end >= 0 && servlets.startsWith("</param-name", nameEnd)) {
        String path = servlets.substring(value + VALUE.length(), end).strip();
        pages.addContext(new File(launch.expand(path)));
      }
    }
  }

  private static String withoutComments(String text) {
    StringBuilder rest = new StringBuilder();
    int from = 0;
    for (int at = text.indexOf("<!--"); at >= 0; at = text.indexOf("<!--", from)) {
      int end = text.indexOf("-->", at + "<!--".length());
      if (end < 0) {
        break;
      }
      rest.append(text, from, at);
      from = end + "-->".length();
    }
    return rest.append(text, from, text.length()).toString();
  }

  private void addResources(List<String> tags) {
    for (String tag : tags) {
      addWorkFolder(tag);
      addResources(tag);
    }
  }

  /** Those of {@code PreResources} and its like count if they can hold classes. */
  private void addResources(String tag) {
    String path = attribute(tag, "base");
    if (tag.contains("Resources ") && !path.isEmpty()) {
      File named = new File(launch.expand(path));
      String mount = attribute(tag, "webAppMount");
      if (mount.equals("/WEB-INF")
          || mount.startsWith("/WEB-INF/classes")
          || mount.startsWith("/WEB-INF/lib")) {
        resources.add(named);
      } else if (mount.length() <= 1) {
        resources.add(named.isFile() ? named : new File(named, "WEB-INF"));
      }
    }
  }

  private File resolve(File folder, String path) {
    File named = new File(launch.expand(path));
    return named.isAbsolute() ? named : new File(folder, named.getPath());
  }

  private boolean isInAnAppBase(File file) throws IOException {
    File real = file.getCanonicalFile();
    for (File appBase : appBases.keySet()) {
      if (isWithin(real, appBase)) {
        return true;
      }
    }
    return wideAppBases.containsKey(real.getParentFile()) && !holdsTomcat(real);
  }

  private static boolean isWithin(File file, File folder) {
    for (File step = file; step != null; step = step.getParentFile()) {
      if (step.equals(folder)) {
        return true;
      }
    }
    return false;
  }

  private static File[] filesIn(File folder) {
    File[] files = folder.listFiles();
    if (files == null) {
      return new File[0];
    }
    ByPath.sort(Arrays.asList(files));
    return files;
  }

  private static List<String> tags(File file) throws IOException {
    return tags(text(file));
  }

  private static String text(File file) throws IOException {
    // Tomcat may be unpacking it, so its length is asked for once.
    Region text = new Region(file);
    return file.isFile() && file.canRead() ? new String(text.read(0, text.length), UTF_8) : "";
  }

  /** Each tag but comments, with spaces for all white space. */
  private static List<String> tags(String text) {
    List<String> tags = new ArrayList<>();
    for (int at = text.indexOf('<'); at >= 0; ) {
      int end = text.indexOf(text.startsWith("<!--", at) ? "-->" : ">", at);
      if (end < 0) {
        break;
      }
      if (!text.startsWith("<!--", at)) {
        tags.add(text.substring(at, end).replace('\n', ' ').replace('\r', ' ').replace('\t', ' '));
      }
      at = text.indexOf('<', end);
    }
    return tags;
  }

  /** Its value, or "". */
  private static String attribute(String tag, String name) {
    for (int at = tag.indexOf(" " + name); at >= 0; at = tag.indexOf(" " + name, at + 1)) {
      String rest = tag.substring(at + 1 + name.length()).strip();
      String quoted = rest.startsWith("=") ? rest.substring(1).strip() : "";
      int end = quoted.isEmpty() ? -1 : quoted.indexOf(quoted.charAt(0), 1);
      if (end > 0) {
        return quoted.substring(1, end);
      }
    }
    return "";
  }
}
