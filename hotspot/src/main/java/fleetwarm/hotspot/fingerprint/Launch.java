package fleetwarm.hotspot.fingerprint;

import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.function.UnaryOperator;

/**
 * How a JVM was started, and so where its code lies.
 *
 * @param properties the system properties, from before the service could change them
 * @param environment gives "" for a variable that is not set
 * @param arguments the JVM's options, from its command line, files and variables
 * @param named what the operator has named with {@code --code}
 */
public record Launch(
    Properties properties,
    UnaryOperator<String> environment,
    List<String> arguments,
    List<File> named,
    long startedAtMs) {
  /** Servlet containers: a property that names a folder, and the folders in that with code. */
  private static final String[][] CONTAINERS = {
    {"catalina.home", "lib"}, {"catalina.base", "lib", "webapps"}, {"jetty.base", "lib", "webapps"}
  };

  private String property(String name) {
    return properties.getProperty(name, "");
  }

  void addCodeTo(Code code) throws IOException {
    for (String path : values("-Xbootclasspath/a:")) {
      addPath(path, code);
    }
    for (String patch : values("--patch-module=")) {
      addPath(patch.substring(patch.indexOf('=') + 1), code);
    }
    addPath(property("java.class.path"), code);
    addTrees(property("jdk.module.upgrade.path"), File.pathSeparator, code);
    addTrees(property("jdk.module.path"), File.pathSeparator, code);
    // Spring Boot's PropertiesLauncher.
    addTrees(properties.getProperty("loader.path", environment.apply("LOADER_PATH")), ",", code);
    for (String[] container : CONTAINERS) {
      String home = property(container[0]);
      for (int i = 1; i < container.length && !home.isEmpty(); i++) {
        code.addTree(new File(home, container[i]));
      }
    }
    for (File root : named) {
      code.addTree(root);
    }
  }

  /** The same classes have other shapes in a module. */
  boolean hasModulePath() {
    return !property("jdk.module.path").isEmpty();
  }

  /** Without the service's own arguments, which may be secret. */
  String mainClass() throws IOException {
    String command = property("sun.java.command") + " ";
    File file = new File(property("java.class.path"));
    if (command.startsWith(property("java.class.path") + " ") && file.isFile()) {
      Jar jar = new Jar(file);
      String inner = jar.attribute("Start-Class");
      return inner.isEmpty() ? jar.attribute("Main-Class") : inner;
    }
    String first = command.substring(0, command.indexOf(' '));
    return first.substring(first.lastIndexOf('/') + 1);
  }

  /** Those of agents, and what they have put on the boot class path. */
  public List<File> toolJars() {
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
        names.add(new File(withoutOptions(value)).getName());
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

  private static void addPath(String path, Code code) throws IOException {
    for (String entry : path.split(File.pathSeparator)) {
      code.addEntry(new File(entry));
    }
  }

  private static void addTrees(String path, String separator, Code code) throws IOException {
    for (String entry : path.split(separator)) {
      code.addTree(new File(entry.strip()));
    }
  }
}
