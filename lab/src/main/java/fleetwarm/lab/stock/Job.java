package fleetwarm.lab.stock;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.lab.services.Script;
import fleetwarm.lab.support.LabException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A service as one instance runs it, and the requests that it gets.
 *
 * @param environment settings, as {@code NAME=value}
 * @param arguments for {@code java}. If one holds {@link #PORT}, requests go over HTTP.
 * @param requests a script for each connection, or one for standard input
 * @param jar changes whenever the service does. Null if none is known; then nothing is kept about
 *     this job from one command to the next.
 * @param roots options of {@code fleetwarm java}, for code that the JVM's paths do not hold
 */
public record Job(
    List<String> environment,
    List<String> arguments,
    List<Script> requests,
    @Nullable Path jar,
    List<String> roots) {
  /** Stands for a free port on the loopback address. */
  public static final String PORT = "{port}";

  /** Stands for an instance's own copy of the folder {@link #TEMPLATE} beside its jar. */
  static final String FOLDER = "{folder}";

  static final String TEMPLATE = "template";
  static final String PLUGIN_PATH = "--plugin-path";

  public Job(
      List<String> environment, List<String> arguments, List<Script> requests, @Nullable Path jar) {
    this(environment, arguments, requests, jar, List.of());
  }

  /**
   * A user's own service. Each file is sent over and over, and only its first answers may differ.
   */
  public static Job own(List<String> arguments, List<Path> requestFiles) throws IOException {
    List<Script> requests = new ArrayList<>();
    for (Path file : requestFiles) {
      String lines =
          new String(Files.readAllBytes(file), UTF_8)
              .lines()
              .map(line -> line + "\n")
              .collect(Collectors.joining());
      if (lines.isEmpty()) {
        throw new LabException("there are no requests in " + file);
      }
      requests.add(Script.of(lines, lines));
    }
    Job job = new Job(List.of(), arguments, requests, null);
    if (requests.isEmpty() || (requests.size() > 1 && !job.isServer())) {
      throw new LabException(
          "give one file of --requests, or one for each connection to a service with "
              + PORT
              + " in its arguments");
    }
    return job;
  }

  /** The same with more settings in its environment. */
  public Job withEnvironment(List<String> more) {
    return new Job(
        Stream.concat(environment.stream(), more.stream()).toList(),
        arguments,
        requests,
        jar,
        roots);
  }

  /** For a version of fleetwarm that knows no plugins. They are the last of its roots. */
  Job withoutPlugins() {
    int at = roots.indexOf(PLUGIN_PATH);
    return at < 0 ? this : new Job(environment, arguments, requests, jar, roots.subList(0, at));
  }

  /** The same service from another jar. */
  Job withJar(Path other) {
    return new Job(
        environment,
        arguments.stream().map(word -> word.replace("" + jar, "" + other)).toList(),
        requests,
        other,
        roots);
  }

  public boolean isServer() {
    return arguments.stream().anyMatch(argument -> argument.contains(PORT));
  }
}
