package fleetwarm.lab.measure;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import fleetwarm.lab.services.Script;
import fleetwarm.lab.support.Scratch;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/**
 * Leaves each connection to a process of the load generator {@code wrk}, whose script keeps to a
 * timetable. A request that an earlier one holds up is timed from when it was due.
 */
final class WrkLoad extends HttpLoad {
  private final Timetable timetable;
  private final List<Script> requests;
  private final AtomicLong startNs = new AtomicLong();
  private final AtomicInteger started = new AtomicInteger();
  private final DoubleStream.Builder latenciesMs = DoubleStream.builder();

  WrkLoad(String address, List<Script> requests, List<Answers> answers, Timetable timetable) {
    super(address, requests, answers);
    this.requests = requests;
    this.timetable = timetable;
  }

  @Override
  synchronized double[] latenciesMs() {
    return latenciesMs.build().toArray();
  }

  @Override
  void converse(Script script, Answers check, Arrivals arrivals)
      throws IOException, InterruptedException {
    startNs.compareAndSet(0, System.nanoTime());
    double gapS = requests.size() / timetable.requestsASecond();
    double firstS = startNs.get() / 1e9 + started.getAndIncrement() / timetable.requestsASecond();
    List<String> lines =
        Stream.generate(script.lines()::next).limit((long) (timetable.seconds() / gapS)).toList();
    Process wrk = launch(lines, firstS, gapS);
    int answered = 0;
    try (BufferedReader output = wrk.inputReader(ISO_8859_1)) {
      for (String line = output.readLine();
          line != null && failure() == null;
          line = output.readLine()) {
        String[] fields = line.split("\t", 3);
        if (fields[0].equals("answer")) {
          String request = lines.get(answered++);
          byte[] answer = (fields[2] + "\n").getBytes(ISO_8859_1);
          check.findWrong(answer, answer.length).ifPresent(wrong -> fail(wrong + " to " + request));
          arrivals.add(1);
          note(Double.parseDouble(fields[1]));
        }
      }
    } finally {
      wrk.destroy();
    }
    if (answered < lines.size()) {
      fail("wrk got " + answered + " answers to " + lines.size() + " requests");
    }
  }

  private Process launch(List<String> lines, double firstS, double gapS) throws IOException {
    Scratch scratch = timetable.scratch();
    Path file = Files.write(scratch.newFile(".requests"), lines);
    Path lua = scratch.newFile(".lua");
    try (InputStream source = requireNonNull(WrkLoad.class.getResourceAsStream("/timetable.lua"))) {
      Files.write(lua, source.readAllBytes());
    }
    var wrk =
        new ProcessBuilder(
            "wrk", "-t1", "-c1", "-d1h", "--timeout", "10s", "-s", "" + lua, "http://" + address());
    wrk.command().addAll(List.of("--", "" + file, "" + firstS, "" + gapS));
    return scratch.start(wrk.redirectError(ProcessBuilder.Redirect.INHERIT));
  }

  private synchronized void note(double latencyMs) {
    latenciesMs.add(latencyMs);
  }
}
