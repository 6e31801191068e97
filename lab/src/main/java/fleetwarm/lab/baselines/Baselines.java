package fleetwarm.lab.baselines;

import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Launcher;
import fleetwarm.lab.measure.Patience;
import fleetwarm.lab.services.Script;
import fleetwarm.lab.services.Workload;
import fleetwarm.lab.support.LabException;
import java.io.File;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Prepares and launches {@link BaselineInstance}s, with the JVM options of a real instance. */
public final class Baselines {
  /** A way to start, with its files and its class-data archive in place. */
  public interface Start {
    Instance launch(Workload workload) throws IOException;
  }

  /**
   * Two starts from the perfect pack of one workload, and for no other.
   *
   * @param unchecked the floor
   * @param waiting the same, but its entries wait for every initializer as the product's do
   */
  public record Floors(Start unchecked, Start waiting) {}

  private static final int POLL_MS = 100;

  private final Launcher launcher;
  private final Patience patience;
  private final Path home =
      Path.of(Launcher.script()).toAbsolutePath().resolveSibling(".").normalize();
  private final Path canary;

  /** Runs a canary. {@code patience} bounds it, and the rehearsals after it. */
  public Baselines(Launcher launcher, Workload training, Patience patience)
      throws IOException, InterruptedException {
    this.launcher = launcher;
    this.patience = patience;
    this.canary = record("baselines' canary", training, List.of());
  }

  /**
   * Rehearses the workload twice. The first run checks all claims, and so shows which entries fit
   * and which claims break. The second runs as the floor does, which calls fewer routines.
   */
  public Floors floors(Workload workload) throws IOException, InterruptedException {
    Path checked = record("rehearsal", workload, pack(canary, Recorder.CHECKED_PACK));
    Path unchecked = record("floor's rehearsal", workload, pack(checked, Recorder.FLOOR_PACK));
    List<String> floor = pack(unchecked, Recorder.FLOOR_PACK);
    List<String> waiting = pack(checked, Recorder.WAITING_PACK);
    List<String> archive = archive(workload, waiting);
    return new Floors(
        same -> launch(0, same, archive, floor), same -> launch(0, same, archive, waiting));
  }

  /** A start that has the canary's profiles, and no code. */
  public Start profiles(Workload sample) throws IOException, InterruptedException {
    List<String> options = List.of("--profiles", canary.resolve(Recorder.PROFILES).toString());
    List<String> archive = archive(sample, options);
    return workload -> launch(0, workload, archive, options);
  }

  private static List<String> pack(Path recording, String name) {
    return List.of("--pack", recording.resolve(name).toString());
  }

  private Path record(String name, Workload workload, List<String> options)
      throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory(launcher.scratch().folder(), "recording");
    List<String> all = new ArrayList<>(options);
    all.addAll(List.of("--record", folder.toString()));
    Instance instance = launch(Cores.ALL, workload, List.of(), all);
    // Whatever can break a claim has happened once all requests have come up.
    int requests = distinctRequests(workload);
    while (instance.answers() < requests && !instance.hasFailed()) {
      Thread.sleep(POLL_MS);
    }
    patience.untilSteady(name, List.of(instance));
    return folder;
  }

  static int distinctRequests(Workload workload) {
    return lines(workload.requests().opening()) + lines(workload.requests().cycle());
  }

  private static int lines(byte[] text) {
    return Script.countLines(text, 0, text.length);
  }

  /** Archives the classes that this very start loads, and returns the option that maps them. */
  private List<String> archive(Workload workload, List<String> options)
      throws IOException, InterruptedException {
    Path classes = launcher.scratch().newFile(".classes");
    List<String> listing = List.of("-XX:DumpLoadedClassList=" + classes);
    patience.untilSteady("class listing", List.of(launch(Cores.ALL, workload, listing, options)));
    String archive = "-XX:SharedArchiveFile=" + classes + ".jsa";
    List<String> dump =
        java(List.of("-Xshare:dump", "-XX:SharedClassListFile=" + classes, archive));
    Path log = launcher.scratch().newFile(".log");
    var builder = Launcher.process(dump).redirectErrorStream(true).redirectOutput(log.toFile());
    if (launcher.scratch().start(builder).waitFor() != 0) {
      throw new LabException("cannot make a class-data archive: " + Files.readString(log));
    }
    return List.of("-Xshare:on", archive);
  }

  private Instance launch(
      int slot, Workload workload, List<String> jvmOptions, List<String> options)
      throws IOException {
    List<String> command = java(jvmOptions);
    command.add(BaselineInstance.class.getName());
    command.addAll(options);
    return launcher.otherProgram(slot, workload, command);
  }

  private List<String> java(List<String> jvmOptions) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("@" + home.resolve("conf/instance.options"));
    String extra = System.getenv().getOrDefault("FLEETWARM_JAVA_OPTS", "");
    command.addAll(extra.isBlank() ? List.of() : List.of(extra.strip().split("\\s+")));
    command.addAll(jvmOptions);
    command.addAll(
        List.of("-cp", home.resolve("lib/instance.jar") + File.pathSeparator + labJar()));
    return command;
  }

  private static Path labJar() {
    try {
      return Path.of(Baselines.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    } catch (URISyntaxException e) {
      throw new IllegalStateException("the JVM names its own class path wrongly", e);
    }
  }
}
