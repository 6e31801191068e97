package fleetwarm.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/** A folder of compiled guest programs, which can run on the stock JVM and in a {@link Guest}. */
public final class Programs implements ClassSource {
  private static final Map<String, String> PROPERTIES =
      Map.of("name", "lantern", "count", "0x1F", "big", "-5000000000", "on", "TRUE", "empty", "");
  private static final Map<String, String> ENVIRONMENT = Map.of("REGION", "north");

  private final Path classes;

  /** What a program printed, and its exit status. */
  public record Outcome(String out, String err, int status) {}

  private Programs(Path classes) {
    this.classes = classes;
  }

  /** Compiles all sources under {@code sources} into {@code classes}. */
  public static Programs compile(Path sources, Path classes) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "--release", "17", "-encoding", "UTF-8", "-proc:none", "-d", classes.toString()));
    try (Stream<Path> files = Files.walk(sources)) {
      files.map(Path::toString).filter(name -> name.endsWith(".java")).forEach(command::add);
    }
    ByteArrayOutputStream messages = new ByteArrayOutputStream();
    int status =
        ToolProvider.getSystemJavaCompiler()
            .run(null, messages, messages, command.toArray(String[]::new));
    assertThat(status).as(messages.toString(UTF_8)).isZero();
    return new Programs(classes);
  }

  /** Compiles the text of {@code Main.java} in an empty folder. */
  public static Programs compile(String source, Path folder) throws IOException {
    Files.writeString(folder.resolve("Main.java"), source);
    return compile(folder, folder);
  }

  public Outcome onStockJvm(String mainClass) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Dfile.encoding=UTF-8", "-Dstdout.encoding=UTF-8", "-XX:+UseSerialGC"));
    PROPERTIES.forEach((name, value) -> command.add("-D" + name + "=" + value));
    command.addAll(List.of("-cp", classes.toString(), mainClass));
    Path err = Files.createTempFile(classes, "stderr", ".txt");
    ProcessBuilder builder = new ProcessBuilder(command).redirectError(err.toFile());
    builder.environment().clear();
    builder.environment().putAll(ENVIRONMENT);
    Process process = builder.start();
    String out = new String(process.getInputStream().readAllBytes(), UTF_8);
    int status = process.waitFor();
    return new Outcome(out, Files.readString(err), status);
  }

  public Outcome interpreted(String mainClass) throws InterruptedException {
    return inGuest(mainClass, guest -> {});
  }

  /** Runs a program after {@code setUp}, which may give the guest a tier. */
  public Outcome inGuest(String mainClass, Consumer<Guest> setUp) throws InterruptedException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    ByteArrayOutputStream err = new ByteArrayOutputStream();
    Host host =
        new Host(
            PROPERTIES,
            ENVIRONMENT,
            new PrintStream(out, true, UTF_8),
            new PrintStream(err, true, UTF_8));
    FutureTask<Integer> run =
        new FutureTask<>(
            () -> {
              Guest guest = new Guest(this, host);
              setUp.accept(guest);
              try {
                return guest.runMain(mainClass, new String[0]);
              } catch (GuestExit exit) {
                return exit.status();
              }
            });
    new Thread(null, run, "guest", Guest.STACK_BYTES).start();
    try {
      int status = run.get();
      return new Outcome(out.toString(UTF_8), err.toString(UTF_8), status);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof Error error ? error : new AssertionError(e.getCause());
    }
  }

  @Override
  public byte[] buildClass(String internalName) {
    Path file = classes.resolve(internalName + ".class");
    try {
      return Files.exists(file) ? Files.readAllBytes(file) : null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public byte[] pluginClass(String internalName) {
    return null;
  }
}
