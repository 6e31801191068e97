package fleetwarm.lab.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A temporary folder and the processes that work in it. Both end when it is closed, and also when
 * the user interrupts the command.
 */
public final class Scratch implements AutoCloseable {
  private final Path folder = Files.createTempDirectory("fleetwarm-");
  private final List<Process> processes = new ArrayList<>();
  private boolean closed;

  public Scratch() throws IOException {
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  public Path folder() {
    return folder;
  }

  /** A new empty file in the folder. */
  public Path newFile(String suffix) throws IOException {
    return Files.createTempFile(folder, "", suffix);
  }

  public synchronized Process start(ProcessBuilder builder) throws IOException {
    if (closed) {
      throw new LabException("interrupted");
    }
    Process process = builder.start();
    processes.add(process);
    return process;
  }

  /** Runs a tool to its end, and returns all that it wrote. Its failure ends the command. */
  public String run(ProcessBuilder tool) throws IOException, InterruptedException {
    Process process = start(tool.redirectErrorStream(true));
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new LabException(String.join(" ", tool.command()) + " failed:\n" + output);
    }
    return output;
  }

  public synchronized boolean isClosed() {
    return closed;
  }

  @Override
  public synchronized void close() {
    closed = true;
    // Waiting for one that ended long ago could wait for a stranger that has its number now.
    processes.removeIf(process -> !process.isAlive());
    processes.stream()
        .flatMap(process -> Stream.concat(process.descendants(), Stream.of(process.toHandle())))
        .toList()
        .forEach(ProcessHandle::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
    try {
      Folders.delete(folder);
    } catch (IOException e) {
      System.err.println("fleetwarm: cannot delete " + folder + ": " + e);
    }
  }
}
