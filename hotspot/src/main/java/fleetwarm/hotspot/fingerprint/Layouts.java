package fleetwarm.hotspot.fingerprint;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.lang.module.ResolvedModule;
import java.net.URI;
import java.util.Optional;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/**
 * Finds the code that well-known launchers load and that no option of the JVM names. What it misses
 * is not covered, and so does not travel.
 */
final class Layouts {
  private static final String JETTY = "org.eclipse.jetty.start.Main";
  private static final String BOOT_LOADER = "org.springframework.boot.loader.";
  private static final String ON_CLASS_PATH = "classpath:";
  private static final String SOURCE_LAUNCHER = "com.sun.tools.javac.launcher.SourceLauncher";

  private final Launch launch;
  private final @Nullable Jar mainJar;
  private final String[] command;

  Layouts(Launch launch, @Nullable Jar mainJar) {
    this.launch = launch;
    this.mainJar = mainJar;
    command = launch.property("sun.java.command").split(" ");
  }

  void addTo(Code code) throws IOException {
    String mainClass = launch.mainClass(mainJar);
    if (mainClass.equals(JETTY)) {
      addJetty(code);
    } else if (mainClass.equals(SOURCE_LAUNCHER)) {
      addSources(code);
    }
    if (!launch.property("catalina.base").isEmpty()) {
      addTomcatsLoaders(code);
    }
    String outerClass = mainJar == null ? mainClass : mainJar.attribute("Main-Class");
    if (outerClass.endsWith(".PropertiesLauncher")) {
      addLoaderPath(code);
    }
    if (mainJar == null && outerClass.startsWith(BOOT_LOADER)) {
      addUnpackedBootJar(code);
    }
    if (mainJar != null && !mainJar.attribute("Launcher-Agent-Class").isEmpty()) {
      code.addNamed(mainJar, "Boot-Class-Path");
    }
    if (hasOtherModulesInImage()) {
      code.addImage(new File(launch.property("java.home"), "lib/modules"));
    }
  }

  /** Jetty's {@code start.jar} sets its two properties by itself, after the JVM has started. */
  private void addJetty(Code code) throws IOException {
    String beside = launch.classPath().getFirst().getCanonicalFile().getParent();
    Launch.addContainer(jettySetting("jetty.home", beside), jettySetting("jetty.base", "."), code);
  }

  private String jettySetting(String name, String otherwise) {
    String value = launch.property(name);
    for (String word : command) {
      if (word.startsWith(name + "=") || word.startsWith("-D" + name + "=")) {
        value = word.substring(word.indexOf('=') + 1);
      }
    }
    return value.isEmpty() ? otherwise : value;
  }

  /** The command has lost the borders of its words, and the file's path may have spaces. */
  private void addSources(Code code) throws IOException {
    String path = "";
    for (int i = 1; i < command.length; i++) {
      path += (i == 1 ? "" : " ") + command[i];
      if (new File(path).isFile()) {
        code.addSources(new File(path));
        return;
      }
    }
  }

  private void addTomcatsLoaders(Code code) throws IOException {
    Properties settings =
        read(new File(launch.property("catalina.base"), "conf/catalina.properties"));
    for (String loader : new String[] {"common.loader", "server.loader", "shared.loader"}) {
      for (String entry : settings.getProperty(loader, "").split(",")) {
        String path = launch.expand(entry.strip().replace("\"", ""));
        code.addTree(new File(path.replace("*.jar", "")));
      }
    }
  }

  /** Spring Boot's launchers take the service from the folder that they lie in. */
  private void addUnpackedBootJar(Code code) throws IOException {
    for (File entry : launch.classPath()) {
      code.addTree(new File(entry, "BOOT-INF"));
      code.addTree(new File(entry, "WEB-INF"));
    }
  }

  /** Spring Boot's PropertiesLauncher, whose paths are relative to its home. */
  private void addLoaderPath(Code code) throws IOException {
    String named = launch.expand(launch.setting("loader.home"));
    File home = new File(named.isEmpty() ? "." : named);
    String path = launch.setting("loader.path");
    if (path.isEmpty()) {
      String inManifest = mainJar == null ? "" : mainJar.attribute("Loader-Path");
      path = loaderSettings(home).getProperty("loader.path", inManifest);
    }
    for (String entry : launch.expand(path).split(",")) {
      if (!entry.isBlank()) {
        File root = loaderFile(entry.strip());
        code.addTree(root.isAbsolute() ? root : new File(home, root.getPath()));
      }
    }
  }

  /** Takes a path or a URL, which may end in a wildcard or lead into a jar. */
  private static File loaderFile(String entry) {
    String path = entry.endsWith("/*") ? entry.substring(0, entry.length() - 1) : entry;
    path = path.contains("!/") ? path.substring(0, path.indexOf("!/")) : path;
    for (String scheme : new String[] {"jar:file://", "jar:file:", "file://", "file:"}) {
      if (path.startsWith(scheme)) {
        String rest = path.substring(scheme.length());
        File decoded = Jar.fileOf(rest);
        return decoded == null ? new File(rest) : decoded;
      }
    }
    return new File(path);
  }

  /** The first file of settings that it finds. */
  private Properties loaderSettings(File home) throws IOException {
    String location = launch.expand(launch.setting("loader.config.location"));
    if (location.startsWith(ON_CLASS_PATH)) {
      return readOnClassPath(location.substring(ON_CLASS_PATH.length()));
    } else if (!location.isEmpty()) {
      return read(loaderFile(location));
    }
    String names = launch.expand(launch.setting("loader.config.name"));
    Properties settings = new Properties();
    for (String name : (names.isEmpty() ? "loader" : names).split(",")) {
      String file = name + ".properties";
      settings = settings.isEmpty() ? read(new File(home, file)) : settings;
      settings = settings.isEmpty() ? readOnClassPath(file) : settings;
      settings = settings.isEmpty() ? readOnClassPath("BOOT-INF/classes/" + file) : settings;
    }
    return settings;
  }

  private Properties readOnClassPath(String resource) throws IOException {
    String name = resource.startsWith("/") ? resource.substring(1) : resource;
    Properties settings = new Properties();
    for (File entry : launch.classPath()) {
      if (entry.isFile() && entry.canRead()) {
        settings.load(new ByteArrayInputStream(Jar.textIn(entry, name).getBytes(UTF_8)));
      } else {
        settings = read(new File(entry, name));
      }
      if (!settings.isEmpty()) {
        break;
      }
    }
    return settings;
  }

  static Properties read(File file) throws IOException {
    Properties settings = new Properties();
    if (file.isFile() && file.canRead()) {
      settings.load(new ByteArrayInputStream(new Region(file).read(0, file.length())));
    }
    return settings;
  }

  private static boolean hasOtherModulesInImage() {
    for (ResolvedModule module : ModuleLayer.boot().configuration().modules()) {
      if (!JdkModules.has(module.name())) {
        Optional<URI> location = module.reference().location();
        if (location.isPresent() && "jrt".equals(location.get().getScheme())) {
          return true;
        }
      }
    }
    return false;
  }
}
