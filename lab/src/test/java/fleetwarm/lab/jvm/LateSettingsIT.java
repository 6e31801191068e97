package fleetwarm.lab.jvm;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import fleetwarm.lab.instance.Sandbox;
import fleetwarm.protocol.FleetKey;
import java.io.IOException;
import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A service may configure the JDK at any time, because we start nothing that reads a setting. */
class LateSettingsIT {
  private static final String WORK = "Settings.work";
  private static final String REVIEWED = "started-classes.txt";

  /** A class with an initializer, in the log of {@code class+init}. */
  private static final Pattern INITIALIZED = Pattern.compile("Initializing '([^'+]+)' ");

  private static final Pattern TOUCHY_PACKAGE =
      Pattern.compile("(java/(net|security|nio/(channels|file))|javax|sun/(net|nio/ch|sec)).*");

  /** What the file of a class has in it if the class can read a setting or look for a plug-in. */
  private static final Pattern READS_SETTINGS =
      Pattern.compile(
          "[gG]et\\w*Propert|getenv|getBoolean|getInteger|\\(Ljava/lang/String;J?\\)Ljava/lang/Long;"
              + "|loadLibrary|ServiceLoader|sun/security/util/Debug|PlatformLogger|getLogger");

  private static Stage stage;
  private static Guest guest;

  @BeforeAll
  static void seed() throws Exception {
    stage = new Stage();
    guest = stage.compile("settings", Stage.source("Settings.java"));
    assertThat(awaitPublished(guest.seeder()).end().status()).isZero();
    FleetKey.read(stage.box.path("config/fleetwarm/fleet.key"))
        .forReaders()
        .create(stage.box.path("reader.key"));
  }

  @AfterAll
  static void closeStage() {
    if (stage != null) {
      stage.close();
    }
  }

  @Test
  @Execution(CONCURRENT)
  void settingsMadeWhenWarm_holdAsUnderPlainJava() throws Exception {
    Jvm instance = guest.instance();
    instance.awaitCachedCode(WORK);
    Sandbox.await(() -> !instance.explain("").isEmpty());

    assertThat(instance.call("Settings.configure", 1))
        .startsWith("late.invalid/127.0.0.9 /0.0.0.0 TLSv1.2 128 [HTTP @ proxy.invalid");
    guest.assertSameAsPlain(instance);
  }

  @Test
  @Execution(CONCURRENT)
  void providerOfTheService_isNotAskedByASeeder() throws Exception {
    Jvm seeder = guest.withOptions("--cohort", "audited").seeder();
    seeder.call("Settings.addProvider", 1);
    awaitPublished(seeder);

    assertThat(seeder.call("Settings.wasAsked", 1)).startsWith("false ");
    assertThat(seeder.end().status()).isZero();
  }

  /**
   * If this fails, read the initializer of each class that it names. List the class in {@link
   * #REVIEWED} if no setting that a service could make later is read there. Otherwise avoid it.
   */
  @ParameterizedTest
  @Execution(CONCURRENT)
  @CsvSource({
    "--cohort=, -Xmixed",
    "--key-file=reader.key, -Xmixed",
    "--cache=CACHE, -Xmixed",
    "--seed, -Xmixed",
    "--seed, -XX:-UseAES -XX:-UseSHA"
  })
  void classesStartedBeyondPlainJavas_thatCanReadASetting_wereReviewed(String option, String flags)
      throws Exception {
    Path plainLog = Files.createTempFile(stage.box.path(""), "plain", ".log");
    Path ourLog = Files.createTempFile(stage.box.path(""), "ours", ".log");
    Jvm ours =
        logging(ourLog)
            .withOptions(option.replace("CACHE", byName(stage.cache)))
            .withFlags(flags.split(" "))
            .instance();
    if (option.equals("--seed")) {
      awaitPublished(ours);
    } else {
      ours.awaitCachedCode(WORK);
    }
    Sandbox.await(() -> !ours.explain("").isEmpty());
    logging(plainLog).assertSameAsPlain(ours);

    Set<String> beyond = initializedIn(ourLog);
    assertThat(beyond).contains("java/lang/String", "fleetwarm/hotspot/wire/StubCrypto");
    beyond.removeAll(initializedIn(plainLog));
    Stage.source(REVIEWED).lines().forEach(line -> beyond.remove(line.split(" ")[0]));
    if (option.equals("--seed")) {
      // Only at its exit, and stackwalk.debug is for debugging the JDK.
      beyond.remove("java/lang/StackStreamFactory");
    }
    assertThat(thatCanReadASetting(beyond)).isEmpty();
  }

  /** The seeder listens after three seconds, and C2 has had a hot method all that time. */
  private static Jvm awaitPublished(Jvm seeder) throws Exception {
    Sandbox.await(
        () -> {
          seeder.call(WORK, Guest.HOT);
          return seeder.explain("").matches("(?s).*has published [1-9].*");
        });
    return seeder;
  }

  private static String byName(String address) {
    return address.replace("127.0.0.1", "localhost");
  }

  private static Guest logging(Path log) {
    return guest.withFlags("-Xlog:class+init:file=" + log + ":none:filecount=0");
  }

  private static Set<String> initializedIn(Path log) throws IOException {
    Set<String> names = new TreeSet<>();
    INITIALIZED
        .matcher(Files.readString(log, ISO_8859_1))
        .results()
        .forEach(found -> names.add(found.group(1)));
    return names;
  }

  /** Leaves out the classes that are not the JDK's, too. */
  private static Set<String> thatCanReadASetting(Set<String> names) throws IOException {
    Set<String> able = new TreeSet<>();
    Map<String, String> home = Map.of("java.home", stage.jdk.toString());
    try (FileSystem jdk = FileSystems.newFileSystem(URI.create("jrt:/"), home);
        Stream<Path> listing = Files.list(jdk.getPath("/modules"))) {
      List<Path> modules = listing.toList();
      for (String name : names) {
        for (Path module : modules) {
          Path file = module.resolve(name + ".class");
          if (Files.exists(file)
              && (TOUCHY_PACKAGE.matcher(name).matches()
                  || READS_SETTINGS.matcher(Files.readString(file, ISO_8859_1)).find())) {
            able.add(name);
          }
        }
      }
    }
    return able;
  }
}
