package fleetwarm.lab.stock;

import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Launcher;
import fleetwarm.lab.measure.Loopback;
import fleetwarm.lab.support.Folders;
import fleetwarm.lab.support.LabException;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Starts jobs on one JDK.
 *
 * @param pin the words that keep a command on its cores
 * @param options such as the heap and the collector
 * @param launcher the script of the version that seeds and starts warm
 */
public record Jvm(
    Scratch scratch, Jdk jdk, List<String> pin, List<String> options, String launcher) {
  /** Of every job. It is a bare version, so all are releases of one service. */
  static final List<String> NAME = List.of("--name", "1");

  /** The JVM's own messages must stay out of the answers. */
  private static final List<String> TO_STANDARD_ERROR =
      List.of("-Xlog:disable", "-Xlog:all=error:stderr", "-XX:+DisplayVMOutputToStderr");

  public Jvm(Scratch scratch, Jdk jdk, List<String> pin, List<String> options) {
    this(scratch, jdk, pin, options, Launcher.script());
  }

  public Jvm withLauncher(String script) {
    return new Jvm(scratch, jdk, pin, options, script);
  }

  public Jvm withOptions(String... more) {
    return withOptions(List.of(more));
  }

  public Jvm withOptions(List<String> more) {
    return new Jvm(
        scratch, jdk, pin, Stream.concat(options.stream(), more.stream()).toList(), launcher);
  }

  public Jvm on(List<String> otherPin) {
    return new Jvm(scratch, jdk, otherPin, options, launcher);
  }

  public Instance plain(Work work) throws IOException {
    return start(List.of(jdk.java()), work, scratch.newFile(".json"));
  }

  /** Through {@code fleetwarm java}. */
  public Instance cached(Work work, Cache cache, List<String> fleetwarmOptions) throws IOException {
    Path statistics = scratch.newFile(".json");
    List<String> program = new ArrayList<>(List.of(launcher, "java"));
    program.addAll(cache.arguments());
    program.addAll(fleetwarmOptions);
    program.addAll(NAME);
    program.addAll((knows(Job.PLUGIN_PATH) ? work.job() : work.job().withoutPlugins()).roots());
    program.addAll(List.of("--stats", statistics.toString(), "--"));
    return start(program, work, statistics);
  }

  /** What is left in an instance's heap after a full collection. NaN if it does not tell. */
  public double liveHeapMb(Instance instance) throws IOException, InterruptedException {
    String jcmd = jdk.home().resolve("bin/jcmd").toString();
    try {
      return liveMbIn(
          scratch.run(new ProcessBuilder(jcmd, "" + instance.pid(), "GC.class_histogram")));
    } catch (LabException unanswered) {
      return Double.NaN;
    }
  }

  /** A collector may leave fillers where it would have had to move much. */
  static double liveMbIn(String histogram) {
    long bytes =
        histogram
            .lines()
            .map(line -> line.strip().split("\\s+"))
            .filter(row -> row.length > 3 && row[0].matches("\\d+:"))
            .filter(row -> !row[3].contains("jdk.internal.vm.Filler"))
            .mapToLong(row -> Long.parseLong(row[2]))
            .sum();
    return bytes == 0 ? Double.NaN : bytes / 1e6;
  }

  Instance start(List<String> program, Work work, Path statistics) throws IOException {
    String address = Loopback.freeAddresses(1).get(0);
    return new Instance(
        scratch,
        command(program, work.job(), address.split(":")[1]),
        work.load(address),
        statistics);
  }

  List<String> command(List<String> program, Job job, String port) throws IOException {
    List<String> command = new ArrayList<>(pin);
    command.addAll(List.of("env", "JAVA_HOME=" + jdk.home()));
    command.addAll(job.environment());
    command.addAll(program);
    command.addAll(TO_STANDARD_ERROR);
    command.addAll(options);
    job.arguments().forEach(argument -> command.add(argument.replace(Job.PORT, port)));
    if (command.stream().anyMatch(word -> word.contains(Job.FOLDER))) {
      String folder = ownFolder(job);
      command.replaceAll(word -> word.replace(Job.FOLDER, folder));
    }
    if (command.stream().anyMatch(word -> word.contains(TraceSink.URL))) {
      String url = TraceSink.url();
      command.replaceAll(word -> word.replace(TraceSink.URL, url));
    }
    return command;
  }

  /** An earlier release may lack an option. */
  boolean knows(String option) throws IOException {
    Path options = Path.of(launcher).resolveSibling("conf/commands");
    return launcher.equals(Launcher.script())
        || (Files.exists(options) && Files.readString(options).contains(option));
  }

  private String ownFolder(Job job) throws IOException {
    Path folder = Files.createTempDirectory(scratch.folder(), "");
    if (job.jar() != null) {
      Folders.copy(job.jar().resolveSibling(Job.TEMPLATE), folder);
    }
    return folder.toString();
  }
}
