package fleetwarm.lab.stock;

import fleetwarm.lab.measure.Answers;
import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Launcher;
import fleetwarm.lab.measure.Load;
import fleetwarm.lab.measure.Loopback;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Starts jobs on one JDK.
 *
 * @param pin the words that keep a command on its cores
 * @param options such as the heap and the collector
 */
public record Jvm(Scratch scratch, Jdk jdk, List<String> pin, List<String> options) {
  /** The JVM's own messages must stay out of the answers. */
  private static final List<String> TO_STANDARD_ERROR =
      List.of("-Xlog:disable", "-Xlog:all=error:stderr", "-XX:+DisplayVMOutputToStderr");

  public Jvm withOptions(String... more) {
    return withOptions(List.of(more));
  }

  public Jvm withOptions(List<String> more) {
    return new Jvm(scratch, jdk, pin, Stream.concat(options.stream(), more.stream()).toList());
  }

  public Jvm on(List<String> otherPin) {
    return new Jvm(scratch, jdk, otherPin, options);
  }

  public Instance plain(Checked work) throws IOException {
    return plain(work.job(), work.answers());
  }

  Instance plain(Job job, List<? extends Answers> answers) throws IOException {
    return start(List.of(jdk.java()), job, answers, scratch.newFile(".json"));
  }

  /** Through {@code fleetwarm java}. */
  public Instance cached(Checked work, Cache cache, List<String> fleetwarmOptions)
      throws IOException {
    Path statistics = scratch.newFile(".json");
    List<String> program = new ArrayList<>(List.of(Launcher.script(), "java"));
    program.addAll(cache.arguments());
    program.addAll(fleetwarmOptions);
    program.addAll(List.of("--stats", statistics.toString(), "--"));
    return start(program, work.job(), work.answers(), statistics);
  }

  /** What is left in an instance's heap after a full collection. */
  public double liveHeapMb(Instance instance) throws IOException, InterruptedException {
    String jcmd = jdk.home().resolve("bin/jcmd").toString();
    String[] words =
        scratch
            .run(new ProcessBuilder(jcmd, "" + instance.pid(), "GC.class_histogram"))
            .strip()
            .split("\\s+");
    return Long.parseLong(words[words.length - 1]) / 1e6;
  }

  private Instance start(
      List<String> program, Job job, List<? extends Answers> answers, Path statistics)
      throws IOException {
    String address = Loopback.freeAddresses(1).get(0);
    List<String> command = new ArrayList<>(pin);
    command.addAll(List.of("env", "JAVA_HOME=" + jdk.home()));
    command.addAll(job.environment());
    command.addAll(program);
    command.addAll(TO_STANDARD_ERROR);
    command.addAll(options);
    job.arguments()
        .forEach(argument -> command.add(argument.replace(Job.PORT, address.split(":")[1])));
    Load load =
        job.isServer()
            ? Load.overHttp(address, job.requests(), answers)
            : Load.overPipes(job.requests().get(0), answers.get(0));
    return new Instance(scratch, command, load, statistics);
  }
}
