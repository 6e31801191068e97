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
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;

/**
 * A folder of compiled services and of the stock JVM's responses. Each is made on first use and
 * named by a digest of all that went into it, so a changed generator never meets stale files, and
 * the folder can be shared between commands or copied to another machine.
 */
public final class Workspace {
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
    Path built = place(sources.mainClass(), inputs);
    try {
      keepFolder(built, draft -> new Builder(files, draft).build());
    } catch (InterruptedException e) {
      throw new AssertionError("a builder never waits", e);
    }
    return new Guest(built, sources.mainClass(), 1, Oddity.NONE, Guest.FIRST_SHARD);
  }

  /** What the stock JVM answers to the requests. */
  public Script responses(Guest guest, Script requests) throws IOException, InterruptedException {
    byte[] variant = (guest.build() + " " + guest.settings()).getBytes(UTF_8);
    String name = digest(List.of(variant, requests.opening(), requests.cycle()));
    Path file = guest.folder().resolve("responses-" + name + ".txt");
    keep(
        file,
        draft ->
            Files.move(
                replayOnStockJvm(guest, requests), draft, StandardCopyOption.REPLACE_EXISTING));
    return requests.responsesIn(Files.readAllBytes(file), "the responses in " + file);
  }

  /** Writes the first content of a file. */
  public interface Maker {
    void write(Path draft) throws IOException, InterruptedException;
  }

  /** The place of a file that depends on nothing but these inputs. It may not exist yet. */
  public Path place(String kind, List<byte[]> inputs) throws IOException {
    return Files.createDirectories(folder).resolve(kind + "-" + digest(inputs));
  }

  /** Makes the file if it is missing. It appears whole or not at all. */
  public static Path keep(Path file, Maker maker) throws IOException, InterruptedException {
    if (!Files.exists(file)) {
      Path draft = Files.createTempFile(file.getParent(), "draft-", "");
      try {
        maker.write(draft);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(draft);
      }
    }
    return file;
  }

  /** Like {@link #keep}, for a folder. */
  public static Path keepFolder(Path folder, Maker maker) throws IOException, InterruptedException {
    if (!Files.exists(folder)) {
      Path draft = Files.createTempDirectory(folder.getParent(), "draft-");
      try {
        maker.write(draft);
        Files.move(draft, folder, StandardCopyOption.ATOMIC_MOVE);
      } catch (IOException e) {
        // Another command may have finished the same folder first.
        if (!Files.exists(folder)) {
          throw e;
        }
      } finally {
        Folders.delete(draft);
      }
    }
    return folder;
  }

  public Scratch scratch() {
    return scratch;
  }

  private Path replayOnStockJvm(Guest guest, Script requests)
      throws IOException, InterruptedException {
    Path input = scratch.newFile(".requests");
    try (OutputStream out = Files.newOutputStream(input)) {
      out.write(requests.opening());
      out.write(requests.cycle());
      out.write(
          requests.cycle(), 0, Script.skipLines(requests.cycle(), 0, requests.recheckedLines()));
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

  public static String digest(List<byte[]> inputs) {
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
