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
  ROUTES("routes.jar", "com/example/routes/Planner.class", "%,.1f m", "%,.2f m"),
  KERNELS("kernels.jar", "com/example/kernels/NumberKernels$Decimal.class", "0.0775", "0.0825");

  private static final String OPENTELEMETRY =
      "io.opentelemetry.javaagent:opentelemetry-javaagent:2.34.0";

  private final String jar;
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
    Path kept =
        Workspace.keepFolder(
            workspace.place("opentelemetry", List.of(OPENTELEMETRY.getBytes(UTF_8))),
            draft ->
                maven(
                    workspace,
                    draft,
                    "dependency:copy",
                    "-Dartifact=" + OPENTELEMETRY,
                    "-Dmdep.stripVersion",
                    "-DoutputDirectory=" + draft));
    return List.of(
        "-javaagent:" + kept.resolve("opentelemetry-javaagent.jar"),
        "-Dotel.traces.exporter=none",
        "-Dotel.metrics.exporter=none",
        "-Dotel.logs.exporter=none");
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

    Workspace.Maker copy = draft -> copy(module, jar, draft, workspace);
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
    Folders.copy(first.resolve("lib"), later.resolve("lib"));
    try (var content =
        FileSystems.newFileSystem(Files.copy(first.resolve(jar), later.resolve(jar)))) {
      String bytes = Files.readString(content.getPath(changedClass), ISO_8859_1);
      if (!bytes.contains(firstLiteral)) {
        throw new LabException(changedClass + " no longer holds '" + firstLiteral + "'");
      }
      Files.writeString(
          content.getPath(changedClass), bytes.replace(firstLiteral, literal), ISO_8859_1);
    }
  }

  /**
   * Builds it first if it must. Two builds in one folder would spoil each other, so they take
   * turns.
   */
  private static synchronized void copy(Path module, String jar, Path folder, Workspace workspace)
      throws IOException, InterruptedException {
    Path built = Files.createDirectories(module.resolve("target")).resolve(jar);
    try (var turns =
        FileChannel.open(
            built.resolveSibling("lab.lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE)) {
      turns.lock();
      if (!Files.exists(built) || hasChangedSince(module, built)) {
        System.err.println("fleetwarm: building " + module);
        Files.deleteIfExists(built);
        maven(workspace, module, "-Dquick", "package");
      }
      Files.copy(built, folder.resolve(jar));
      Folders.copy(built.resolveSibling("lib"), folder.resolve("lib"));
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
