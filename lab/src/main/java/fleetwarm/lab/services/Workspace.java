package fleetwarm.lab.services;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.lab.support.Folders;
import fleetwarm.lab.support.LabException;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;

/**
 * A folder of compiled services and of the stock JVM's responses. Each is made on first use and
 * named by a digest of all that went into it, so a changed generator never meets stale files, and
 * the folder can be shared between commands or copied to another machine.
 */
public final class Workspace {
  /** The stock JVM answers this fraction of a second cycle too, to show that responses repeat. */
  private static final int RECHECKED_FRACTION = 20;

  private final Path folder;
  private final Scratch scratch;

  public Workspace(Path folder, Scratch scratch) {
    this.folder = folder.toAbsolutePath();
    this.scratch = scratch;
  }

  /** The {@code java} command of the JDK that runs the lab. */
  public static String stockJava() {
    return Path.of(System.getProperty("java.home"), "bin", "java").toString();
  }

  /** The first build of a program, with ordinary settings. */
  public Guest build(Sources sources) throws IOException {
    SortedMap<String, byte[]> files = sources.files();
    List<byte[]> inputs = new ArrayList<>(files.values());
    inputs.add(files.keySet().toString().getBytes(UTF_8));
    inputs.add(Builder.stockReplay());
    Path built = folder.resolve(sources.mainClass() + "-" + digest(inputs));
    if (!Files.exists(built)) {
      Path draft = Files.createTempDirectory(Files.createDirectories(folder), "draft-");
      try {
        new Builder(files, draft).build();
        Files.move(draft, built, StandardCopyOption.ATOMIC_MOVE);
      } catch (IOException e) {
        // Another command may have finished the same build first.
        if (!Files.exists(built)) {
          throw e;
        }
      } finally {
        Folders.delete(draft);
      }
    }
    return new Guest(built, sources.mainClass(), 1, Oddity.NONE, Guest.FIRST_SHARD);
  }

  /** What the stock JVM answers to the requests. */
  public Script responses(Guest guest, Script requests) throws IOException, InterruptedException {
    byte[] variant = (guest.build() + " " + guest.settings()).getBytes(UTF_8);
    String name = digest(List.of(variant, requests.opening(), requests.cycle()));
    Path file = guest.folder().resolve("responses-" + name + ".txt");
    int openingLines = Script.countLines(requests.opening(), 0, requests.opening().length);
    int cycleLines = Script.countLines(requests.cycle(), 0, requests.cycle().length);
    if (!Files.exists(file)) {
      Path answered = replayOnStockJvm(guest, requests, cycleLines / RECHECKED_FRACTION);
      Path draft = Files.createTempFile(guest.folder(), "draft-", "");
      Files.move(answered, draft, StandardCopyOption.REPLACE_EXISTING);
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }
    byte[] all = Files.readAllBytes(file);
    int cycleStart = Script.skipLines(all, 0, openingLines);
    int cycleEnd = Script.skipLines(all, cycleStart, cycleLines);
    int again = all.length - cycleEnd;
    if (again == 0
        || !Arrays.equals(all, cycleStart, cycleStart + again, all, cycleEnd, all.length)) {
      throw new LabException("the responses in " + file + " do not repeat with the requests");
    }
    return new Script(
        Arrays.copyOf(all, cycleStart), Arrays.copyOfRange(all, cycleStart, cycleEnd));
  }

  private Path replayOnStockJvm(Guest guest, Script requests, int extraLines)
      throws IOException, InterruptedException {
    Path input = scratch.newFile(".requests");
    try (OutputStream out = Files.newOutputStream(input)) {
      out.write(requests.opening());
      out.write(requests.cycle());
      out.write(requests.cycle(), 0, Script.skipLines(requests.cycle(), 0, extraLines));
    }
    List<String> command = new ArrayList<>();
    command.add(stockJava());
    // This run is not timed, and is too short for the slow compiler to pay off.
    command.addAll(List.of("-XX:TieredStopAtLevel=1", "-XX:ReservedCodeCacheSize=240m"));
    command.add("-XX:+UseSerialGC");
    command.addAll(guest.stockArguments());
    Path output = scratch.newFile(".responses");
    ProcessBuilder replay =
        new ProcessBuilder(command)
            .redirectInput(input.toFile())
            .redirectOutput(output.toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    int status = scratch.start(replay).waitFor();
    Files.deleteIfExists(input);
    if (status != 0) {
      throw new LabException("the stock JVM ended with status " + status);
    }
    return output;
  }

  private static String digest(List<byte[]> inputs) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      for (byte[] input : inputs) {
        digest.update((input.length + ":").getBytes(UTF_8));
        digest.update(input);
      }
      return HexFormat.of().formatHex(digest.digest(), 0, 8);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
