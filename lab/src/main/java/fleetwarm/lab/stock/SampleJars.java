package fleetwarm.lab.stock;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.lab.measure.Launcher;
import fleetwarm.lab.services.Workspace;
import fleetwarm.lab.support.Folders;
import fleetwarm.lab.support.LabException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * The jars of the services in a checkout's {@code samples/}, which a quick build leaves out. Each
 * later build differs in one literal of a hot method, which shows in its answers.
 */
public enum SampleJars {
  PAYMENTS("payments.jar", "com/example/payments/Pricing.class", "%,.2f %s", "%,.3f %s"),
  DOCUMENTS("documents.jar", "com/example/documents/Article.class", "h1, h2, h3", "h1, h3, h4"),
  SHOP("shop.jar", "BOOT-INF/classes/com/example/shop/Purchase.class", "4.90", "5.90"),
  PARCELS("parcels.war", "WEB-INF/classes/com/example/parcels/Tariff.class", "0.0125", "0.0175"),
  QUOTES("quotes.jar", "BOOT-INF/classes/com/example/quotes/Market.class", "1.0000", "1.0005"),
  ORDERS("orders.jar", "BOOT-INF/classes/com/example/orders/Api.class", "0.00", "0.01"),
  CATALOG(
      "quarkus-app/quarkus-run.jar",
      "app/catalog.jar!com/example/catalog/Api.class",
      "0.00",
      "0.01"),
  ROUTES("routes.jar", "com/example/routes/Planner.class", "%,.1f m", "%,.2f m"),
  KERNELS("kernels.jar", "com/example/kernels/NumberKernels$Decimal.class", "0.0775", "0.0825");

  private static final String OPENTELEMETRY =
      "io.opentelemetry.javaagent:opentelemetry-javaagent:2.34.0";
  private static final String DATADOG = "com.datadoghq:dd-java-agent:1.68.1";
  private static final List<String> DATADOG_SENDERS =
      List.of(
          "instrumentation.telemetry",
          "remote_config",
          "jmxfetch",
          "trace.health.metrics",
          "crashtracking",
          "profiling",
          "trace.service.discovery");

  private final String jar;

  /** An entry of the jar, or {@code JAR!ENTRY} for one of a jar in its folder. */
  private final String changedClass;

  private final String firstLiteral;
  private final String secondLiteral;

  SampleJars(String jar, String changedClass, String firstLiteral, String secondLiteral) {
    this.jar = jar;
    this.changedClass = changedClass;
    this.firstLiteral = firstLiteral;
    this.secondLiteral = secondLiteral;
  }

  /** False in an installed distribution. */
  public static boolean areAtHand() {
    return Files.exists(folder().resolve("pom.xml"));
  }

  /** The options that run a service beside the OpenTelemetry agent, which then exports nothing. */
  public static List<String> openTelemetry(Workspace workspace)
      throws IOException, InterruptedException {
    return List.of(
        agent("opentelemetry", OPENTELEMETRY, workspace),
        "-Dotel.traces.exporter=none",
        "-Dotel.metrics.exporter=none",
        "-Dotel.logs.exporter=none");
  }

  /**
   * The same for Datadog's agent, which then sends nothing but its traces, to {@link TraceSink}.
   */
  static List<String> datadog(Workspace workspace) throws IOException, InterruptedException {
    List<String> options = new ArrayList<>();
    options.add(agent("datadog", DATADOG, workspace));
    options.add("-Ddd.trace.agent.url=" + TraceSink.URL);
    options.add("-Ddd.trace.startup.logs=false");
    for (String feature : DATADOG_SENDERS) {
      options.add("-Ddd." + feature + ".enabled=false");
    }
    return options;
  }

  /** The option for an agent, which Maven fetches once. */
  private static String agent(String name, String artifact, Workspace workspace)
      throws IOException, InterruptedException {
    Path kept =
        Workspace.keepFolder(
            workspace.place(name, List.of(artifact.getBytes(UTF_8))),
            draft ->
                maven(
                    workspace,
                    draft,
                    "dependency:copy",
                    "-Dartifact=" + artifact,
                    "-Dmdep.stripVersion",
                    "-DoutputDirectory=" + draft));
    return "-javaagent:" + kept.resolve(artifact.split(":")[1] + ".jar");
  }

  /**
   * A copy in the workspace, with its libraries in {@code lib} beside it. Its path and time stay
   * the same in every checkout with these sources, and so all that was kept about it stays good.
   */
  public Path get(int build, Workspace workspace) throws IOException, InterruptedException {
    String name = name().toLowerCase(Locale.ROOT);
    if (!areAtHand()) {
      throw new LabException("the sample '" + name + "' comes only with fleetwarm's sources");
    }
    Path module = folder().resolve(name);
    List<byte[]> sources = new ArrayList<>(Folders.read(module.resolve("src")).values());
    sources.add(Files.readAllBytes(module.resolve("pom.xml")));

    Workspace.Maker copy =
        draft -> {
          synchronized (SampleJars.class) {
            copy(module, draft, workspace);
          }
        };
    Path first = Workspace.keepFolder(workspace.place(name, sources), copy);
    if (build == 1) {
      return first.resolve(jar);
    }
    Path later = first.resolveSibling(first.getFileName() + "-" + build);
    return Workspace.keepFolder(later, draft -> change(first, literal(build), draft)).resolve(jar);
  }

  /** The digits in which the second build differs count up from there. */
  private String literal(int build) {
    char[] literal = secondLiteral.toCharArray();
    for (int i = 0; i < literal.length; i++) {
      if (literal[i] != firstLiteral.charAt(i)) {
        literal[i] = Character.forDigit((Character.digit(literal[i], 10) + build - 2) % 10, 10);
      }
    }
    return new String(literal);
  }

  private void change(Path first, String literal, Path later) throws IOException {
    copyBuild(first, later);
    String[] place = changedClass.split("!");
    Path holder =
        place.length == 1 ? later.resolve(jar) : later.resolve(jar).resolveSibling(place[0]);
    try (var content = FileSystems.newFileSystem(holder)) {
      Path entry = content.getPath(place[place.length - 1]);
      String bytes = Files.readString(entry, ISO_8859_1);
      if (!bytes.contains(firstLiteral)) {
        throw new LabException(changedClass + " no longer holds '" + firstLiteral + "'");
      }
      Files.writeString(entry, bytes.replace(firstLiteral, literal), ISO_8859_1);
    }
  }

  /** Copies the jar and its libraries, or the jar's own folder if it has one. */
  private void copyBuild(Path from, Path to) throws IOException {
    Path own = Path.of(jar).getParent();
    if (own != null) {
      Folders.copy(from.resolve(own), to.resolve(own));
    } else {
      Files.copy(from.resolve(jar), to.resolve(jar));
      Folders.copy(from.resolve("lib"), to.resolve("lib"));
    }
  }

  /**
   * Builds it first if it must. Two builds in one folder would spoil each other, so they take
   * turns.
   */
  private void copy(Path module, Path folder, Workspace workspace)
      throws IOException, InterruptedException {
    Path target = Files.createDirectories(module.resolve("target"));
    Path built = target.resolve(jar);
    try (var turns =
        FileChannel.open(
            target.resolve("lab.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      turns.lock();
      if (!Files.exists(built) || hasChangedSince(module, built)) {
        System.err.println("fleetwarm: building " + module);
        Files.deleteIfExists(built);
        maven(workspace, module, "-Dquick", "package");
      }
      copyBuild(target, folder);
    }
  }

  private static void maven(Workspace workspace, Path folder, String... arguments)
      throws IOException, InterruptedException {
    var maven = new ProcessBuilder("mvn", "--quiet", "--batch-mode", "-Djansi.noreset=true");
    maven.command().addAll(List.of(arguments));
    workspace.scratch().run(maven.directory(folder.toFile()));
  }

  /** In a checkout, the script that runs the lab is {@code target/fleetwarm/fleetwarm}. */
  private static Path folder() {
    return Path.of(Launcher.ownScript()).resolveSibling("../../samples").normalize();
  }

  private static boolean hasChangedSince(Path module, Path jar) throws IOException {
    // Spring Boot backdates its jar, but cannot backdate the change of that date.
    long builtMs = ((FileTime) Files.getAttribute(jar, "unix:ctime")).toMillis();
    try (Stream<Path> sources = Files.walk(module.resolve("src"))) {
      return Stream.concat(sources, Stream.of(module.resolve("pom.xml")))
          .anyMatch(source -> source.toFile().lastModified() > builtMs);
    }
  }
}
