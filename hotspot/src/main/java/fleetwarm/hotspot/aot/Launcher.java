package fleetwarm.hotspot.aot;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/** Has the launcher do what it also does for a start, so that this is written once. */
record Launcher(Order order) {
  record Answer(boolean succeeded, String output) {}

  /** Takes lines of {@link AotSources}. The sum is empty if one is not as it should be. */
  String sumSources(String lines) throws IOException, InterruptedException {
    Answer sum = ask("sum-sources", lines);
    return sum.succeeded() ? sum.output() : "";
  }

  String sumFile(File file) throws IOException, InterruptedException {
    Answer sum = ask("sum-file", Order.encode(file.getPath()));
    if (!sum.succeeded()) {
      throw new IOException("cannot read " + file);
    }
    return sum.output();
  }

  /** The words have one character for each byte, and no other user sees them. */
  Answer runJava(List<String> command) throws IOException, InterruptedException {
    return ask("java", String.join("\0", command));
  }

  private Answer ask(String step, String input) throws IOException, InterruptedException {
    String launcher = new File(order.file("home"), "fleetwarm").getPath();
    Process process =
        new ProcessBuilder(launcher, "--for-prepare", step).redirectErrorStream(true).start();
    try (OutputStream out = process.getOutputStream()) {
      out.write((input + "\0").getBytes(ISO_8859_1));
    }
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Answer(process.waitFor() == 0, output);
  }
}
