package fleetwarm.lab.measure;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import fleetwarm.lab.net.HttpCaller;
import fleetwarm.lab.services.Script;
import fleetwarm.lab.support.LabException;
import java.io.File;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Connections to a server, each of which sends its next request once the last is answered. */
class HttpLoad extends Load {
  private static final int POLL_MS = 20;
  private static final int TRICKLE_PAUSE_MS = 250;
  private static final int SILENCE_TIMEOUT_S = 120;

  private final String address;
  private final List<Script> requests;
  private final List<Answers> answers;
  private final CountDownLatch talking;
  private volatile boolean eased;
  private volatile boolean lastCycle;
  private volatile boolean stopped;

  HttpLoad(String address, List<Script> requests, List<Answers> answers) {
    super(requests);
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
    eased = true;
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

  /** Sends one connection's requests, once the server listens, and checks the answers. */
  void converse(Script script, Answers check, Arrivals arrivals)
      throws IOException, InterruptedException {
    var conversation = new Conversation(script, check, arrivals);
    while (!conversation.isOver()) {
      HttpCaller caller = HttpCaller.connect(address).join();
      var rests = new CompletableFuture<Boolean>();
      conversation.goOn(caller, rests);
      rests.join();
      // A server would close an idle connection just as the next request is sent.
      caller.close();
      awaitUnpaused();
      Thread.sleep(eased ? TRICKLE_PAUSE_MS : 0);
    }
  }

  final String address() {
    return address;
  }

  private void talk(Script script, Answers check, Process process, Arrivals arrivals) {
    try {
      while (!listens()) {
        if (stopped || !process.isAlive()) {
          fail("it never listened on " + address);
          return;
        }
        Thread.sleep(POLL_MS);
      }
      converse(script, check, arrivals);
    } catch (IOException | InterruptedException | RuntimeException e) {
      fail("a request failed (" + e + ")");
    } finally {
      talking.countDown();
    }
  }

  private boolean listens() {
    return HttpCaller.connect(address)
        .thenAccept(HttpCaller::close)
        .handle((closed, failure) -> failure == null)
        .join();
  }

  /** Each answer sends the next request from the event loop, so that no other thread must wake. */
  private final class Conversation {
    private final Iterator<String> lines;
    private final int cycleLines;
    private final Answers check;
    private final Arrivals arrivals;
    private long linesIntoCycles;

    Conversation(Script script, Answers check, Arrivals arrivals) {
      this.check = check;
      this.arrivals = arrivals;
      lines = script.lines();
      cycleLines = script.cycleLines();
      linesIntoCycles = -Script.countLines(script.opening(), 0, script.opening().length);
    }

    boolean isOver() {
      boolean cycleEnds = linesIntoCycles >= 0 && linesIntoCycles % cycleLines == 0;
      return stopped || failure() != null || (lastCycle && cycleEnds);
    }

    /** Completes {@code rests} once this connection is to send no more. */
    void goOn(HttpCaller caller, CompletableFuture<Boolean> rests) {
      String request = lines.next();
      linesIntoCycles++;
      String[] parts = request.split(" ", 3);
      if (parts.length < 2) {
        throw new LabException("'" + request + "' is not METHOD PATH [JSON]");
      }
      var unused =
          caller
              .ask(parts[0], parts[1], parts.length > 2 ? parts[2] : "")
              .orTimeout(SILENCE_TIMEOUT_S, TimeUnit.SECONDS)
              .thenAccept(
                  reply -> {
                    take(reply, request);
                    if (reply.keepsAlive() && !eased && !isPaused() && !isOver()) {
                      goOnAfter(pauseNsAfter(1), caller, rests);
                    } else {
                      rests.complete(true);
                    }
                  })
              .exceptionally(
                  failure -> {
                    rests.completeExceptionally(failure);
                    return null;
                  });
    }

    private void goOnAfter(long pauseNs, HttpCaller caller, CompletableFuture<Boolean> rests) {
      if (pauseNs == 0) {
        goOn(caller, rests);
      } else {
        CompletableFuture.delayedExecutor(pauseNs, TimeUnit.NANOSECONDS, Runnable::run)
            .execute(() -> goOn(caller, rests));
      }
    }

    private void take(HttpCaller.Reply reply, String request) {
      byte[] answer =
          (reply.status() + " " + reply.body().replace("\n", "\\n") + "\n").getBytes(ISO_8859_1);
      check.findWrong(answer, answer.length).ifPresent(wrong -> fail(wrong + " to " + request));
      arrivals.add(1);
    }
  }
}
