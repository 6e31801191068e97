package fleetwarm.lab.stock;

import fleetwarm.lab.services.Workspace;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that every stock JVM of a command shares, with fleetwarm and without. */
public final class JvmOptions {
  /** Those that the lab times. */
  public enum Collector {
    SERIAL("-XX:+UseSerialGC"),
    PARALLEL("-XX:+UseParallelGC"),
    G1("-XX:+UseG1GC"),
    Z("-XX:+UseZGC");

    private final String option;

    Collector(String option) {
      this.option = option;
    }
  }

  @Option(
      names = {"--jdk", "--jdk25"},
      paramLabel = "JAVA_HOME",
      description = "A JDK 25 or 21 (default: any 25 that is installed).")
  @Nullable Path jdkHome;

  @Option(names = "--collector", description = "One of ${COMPLETION-CANDIDATES}.")
  Collector collector = Collector.SERIAL;

  @Option(names = "--java-option", description = "For every JVM, after -Xmx512m. May be repeated.")
  List<String> javaOptions = new ArrayList<>();

  @Option(
      names = "--default-pages",
      description = "Give no JVM the flag for huge pages. Otherwise all get it.")
  boolean hasDefaultPages;

  @Option(
      names = "--opentelemetry",
      description = "Run beside the OpenTelemetry agent, with its exporters off.")
  boolean openTelemetry;

  @Option(
      names = "--datadog",
      description = "Run beside Datadog's agent, whose traces the lab takes and drops.")
  boolean datadog;

  @Option(
      names = "--fleetwarm-option",
      description = "For seeders and warm starts, such as --public=app.*")
  List<String> fleetwarmOptions = new ArrayList<>();

  /** Its JVM has only the options that may change an answer. */
  public Oracle oracle(Workspace workspace) throws IOException {
    Jvm jvm = new Jvm(workspace.scratch(), Jdk.choose(jdkHome), List.of(), List.of("-Xmx512m"));
    return new Oracle(jvm.withOptions(javaOptions), new Notebook(workspace));
  }

  public Jvm jvm(Workspace workspace) throws IOException, InterruptedException {
    return jvm(workspace, null);
  }

  /** With no collector, it has that of {@code --collector}. */
  public Jvm jvm(Workspace workspace, @Nullable Collector chosen)
      throws IOException, InterruptedException {
    Jvm jvm = oracle(workspace).jvm().withOptions((chosen == null ? collector : chosen).option);
    if (!hasDefaultPages && !hasSmallPages()) {
      jvm = jvm.withOptions("-XX:+UseTransparentHugePages");
    }
    jvm = openTelemetry ? jvm.withOptions(SampleJars.openTelemetry(workspace)) : jvm;
    return datadog ? jvm.withOptions(SampleJars.datadog(workspace)) : jvm;
  }

  /** A sentence to go with any figures. */
  public String pages() {
    if (hasSmallPages()) {
      return "Every JVM had small pages.";
    }
    return hasDefaultPages
        ? "No JVM asked for huge pages."
        : "Every JVM had transparent huge pages.";
  }

  private boolean hasSmallPages() {
    return javaOptions.contains("-XX:-UseTransparentHugePages");
  }

  public List<String> fleetwarmOptions() {
    return fleetwarmOptions;
  }
}
