package fleetwarm.lab.stock;

import fleetwarm.lab.measure.Answers;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.services.Script;
import fleetwarm.lab.services.Workspace;
import fleetwarm.lab.support.LabException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Asks plain {@code java} for the right answers. */
public record Oracle(Jvm jvm, Notebook notebook) {
  private static final int POLL_MS = 100;
  private static final int SILENCE_TIMEOUT_S = 300;

  /** Keeps the first so many answers. */
  private static final class Recording implements Answers {
    private final ByteArrayOutputStream lines = new ByteArrayOutputStream();
    private int missing;

    Recording(Script requests) {
      missing = requests.linesToRecord();
    }

    @Override
    public synchronized Optional<String> findWrong(byte[] output, int length) {
      int end = Math.min(length, Script.skipLines(output, 0, missing));
      lines.write(output, 0, end);
      missing -= Script.countLines(output, 0, end);
      return Optional.empty();
    }

    synchronized boolean isWhole() {
      return missing == 0;
    }
  }

  public Checked check(Job job) throws IOException, InterruptedException {
    Path file = Workspace.keep(notebook.place("answers", jvm, job), draft -> record(job, draft));
    byte[] all = Files.readAllBytes(file);
    List<Script> responses = new ArrayList<>();
    int from = 0;
    for (Script requests : job.requests()) {
      int to = Script.skipLines(all, from, requests.linesToRecord());
      responses.add(
          requests.responsesIn(Arrays.copyOfRange(all, from, to), "plain java's answers"));
      from = to;
    }
    return new Checked(job, responses);
  }

  private void record(Job job, Path file) throws IOException, InterruptedException {
    List<Recording> recordings = job.requests().stream().map(Recording::new).toList();
    Instance plain = jvm.plain(new Work.Busy(job, recordings));
    while (!plain.hasFailed() && !recordings.stream().allMatch(Recording::isWhole)) {
      double seconds = plain.curve().lengthSeconds();
      if (seconds > SILENCE_TIMEOUT_S
          && plain.curve().speedBetween(seconds - SILENCE_TIMEOUT_S, seconds) == 0) {
        throw new LabException("plain java has answered nothing for " + SILENCE_TIMEOUT_S + " s");
      }
      Thread.sleep(POLL_MS);
    }
    plain.finish().orThrow();
    try (OutputStream out = Files.newOutputStream(file)) {
      for (Recording recording : recordings) {
        recording.lines.writeTo(out);
      }
    }
  }
}
