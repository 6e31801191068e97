package fleetwarm.lab.measure;

import fleetwarm.lab.services.Script;
import java.io.File;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;

/** Connections to a server, each of which sends its next request once the last is answered. */
final class HttpLoad extends Load {
  private static final int POLL_MS = 20;

  private final String address;
  private final List<Script> requests;
  private final List<Answers> answers;
  private final CountDownLatch talking;
  private volatile boolean lastCycle;
  private volatile boolean stopped;

  HttpLoad(String address, List<Script> requests, List<Answers> answers) {
    this.address = address;
    this.requests = requests;
    this.answers = answers;
    this.talking = new CountDownLatch(requests.size());
  }

  @Override
  void redirect(ProcessBuilder builder, File log) {
    builder.redirectErrorStream(true).redirectOutput(log);
  }

  @Override
  void start(Process process, Arrivals arrivals) {
    IntStream.range(0, requests.size())
        .forEach(i -> inBackground(() -> talk(requests.get(i), answers.get(i), process, arrivals)));
  }

  @Override
  void ease() {
    setPaused(true);
  }

  @Override
  void endWithCycle() {
    lastCycle = true;
  }

  @Override
  boolean hasSentAll() {
    return talking.getCount() == 0;
  }

  @Override
  void stop() {
    stopped = true;
    setPaused(false);
  }

  @Override
  void end(Process process) throws InterruptedException {
    terminate(process);
  }

  @Override
  void terminate(Process process) throws InterruptedException {
    stop();
    talking.await();
    process.toHandle().destroy();
    awaitExit(process, true);
  }

  private void talk(Script script, Answers check, Process process, Arrivals arrivals) {
    try (var connection = new HttpConnection(address)) {
      while (!connection.tryToOpen()) {
        if (stopped || !process.isAlive()) {
          fail("it never listened on " + address);
          return;
        }
        Thread.sleep(POLL_MS);
      }
      int cycle = script.cycleLines();
      long inCycles = -Script.countLines(script.opening(), 0, script.opening().length);
      for (var lines = script.lines(); !stopped && failure() == null; inCycles++) {
        if (lastCycle && inCycles >= 0 && inCycles % cycle == 0) {
          return;
        }
        String request = lines.next();
        byte[] answer = connection.ask(request);
        check.findWrong(answer, answer.length).ifPresent(wrong -> fail(wrong + " to " + request));
        arrivals.add(1);
        if (isPaused()) {
          // A server would close an idle connection just as the next request is sent.
          connection.hangUp();
          awaitUnpaused();
        }
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      fail("a request failed (" + e + ")");
    } finally {
      talking.countDown();
    }
  }
}
