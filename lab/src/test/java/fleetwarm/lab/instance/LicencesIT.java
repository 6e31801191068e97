package fleetwarm.lab.instance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The archive says under which licence it bundles each jar. */
class LicencesIT {
  private static final Path HOME = Path.of(Sandbox.LAUNCHER).getParent();

  private static List<String> files;

  @BeforeAll
  static void list() throws Exception {
    try (Sandbox box = new Sandbox()) {
      List<String> tar = List.of("tar", "-tzf", System.getProperty("fleetwarm.distribution"));
      String listing = box.start(Map.of(), tar).endInput().out();
      files = listing.lines().map(file -> file.substring(file.indexOf('/') + 1)).toList();
    }
  }

  @Test
  void everyJar_isInTheTable_andEveryTextIsThere() throws Exception {
    List<String> jars =
        files.stream()
            .filter(file -> file.endsWith(".jar"))
            .map(file -> file.replaceAll(".*/|(-[0-9][^-]*)?\\.jar$", ""))
            .toList();
    List<String> globs = inTable("`([a-z0-9_*-]+)`");

    assertThat(jars)
        .isNotEmpty()
        .allMatch(jar -> globs.stream().anyMatch(glob -> jar.matches(glob.replace("*", ".*"))));
    assertThat(files).contains("licenses/README.md");
    assertThat(inTable("]\\((.*?)\\)")).allMatch(text -> files.contains("licenses/" + text));
  }

  @Test
  void builtWithJdk25_holdsTheHotspotModule() {
    assumeTrue(Files.exists(HOME.resolve("lib/hotspot/agent.jar")), "built without a JDK 25");

    assertThat(files)
        .contains("lib/hotspot/agent.jar", "lib/hotspot/hotspot.jar", "conf/java.options")
        .anyMatch(file -> file.equals("lib/hotspot/hotspot.jar"));
  }

  private static List<String> inTable(String pattern) throws Exception {
    String table = Files.readString(HOME.resolve("licenses/README.md"));
    return Pattern.compile(pattern).matcher(table).results().map(match -> match.group(1)).toList();
  }
}
