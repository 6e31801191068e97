package fleetwarm.hotspot.fingerprint;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The contexts in Tomcat's settings. An XML parser would read settings that main may yet make. */
final class TomcatContexts {
  private static final String CONTEXT = "<Context";

  private TomcatContexts() {}

  /** Gives the web archives that they name, and tells the code where Tomcat unpacks each. */
  static List<File> expectWars(Launch launch, Code code) throws IOException {
    if (launch.property("catalina.base").isEmpty()) {
      return List.of();
    }
    File base = new File(launch.property("catalina.base"));
    File webapps = new File(base, "webapps");
    List<File> wars = new ArrayList<>();
    for (Map.Entry<String, String> context : docBases(base).entrySet()) {
      File named = new File(launch.expand(context.getValue()));
      File war = named.isAbsolute() ? named : new File(webapps, named.getPath());
      if (war.isFile()) {
        code.expectUnpacked(war, new File(webapps, context.getKey()));
        wars.add(war);
      }
    }
    return wars;
  }

  /** Each {@code docBase}, by the name of the folder that Tomcat would unpack it into. */
  private static Map<String, String> docBases(File base) throws IOException {
    Map<String, String> docBases = new TreeMap<>();
    File conf = new File(base, "conf");
    for (File engine : filesIn(conf)) {
      for (File host : filesIn(engine)) {
        for (File file : filesIn(host)) {
          String name = file.getName();
          for (String tag : name.endsWith(".xml") ? contextTags(file) : List.<String>of()) {
            docBases.put(name.substring(0, name.lastIndexOf('.')), attribute(tag, "docBase"));
          }
        }
      }
    }
    for (String tag : contextTags(new File(conf, "server.xml"))) {
      String path = attribute(tag, "path");
      String name = (path.startsWith("/") ? path.substring(1) : path).replace('/', '#');
      docBases.put(name.isEmpty() ? "ROOT" : name, attribute(tag, "docBase"));
    }
    return docBases;
  }

  private static File[] filesIn(File folder) {
    File[] files = folder.listFiles();
    return files == null ? new File[0] : files;
  }

  /** The attributes of each, with spaces for all white space. */
  private static List<String> contextTags(File file) throws IOException {
    List<String> tags = new ArrayList<>();
    if (!file.isFile() || !file.canRead()) {
      return tags;
    }
    String text = new String(new Region(file).read(0, file.length()), UTF_8);
    for (int at = text.indexOf('<'); at >= 0; ) {
      int end = text.indexOf(text.startsWith("<!--", at) ? "-->" : ">", at);
      if (end < 0) {
        break;
      }
      if (text.startsWith(CONTEXT, at) && text.charAt(at + CONTEXT.length()) <= ' ') {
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
