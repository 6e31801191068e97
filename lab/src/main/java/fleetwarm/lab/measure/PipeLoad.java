package fleetwarm.lab.measure;

import fleetwarm.lab.services.Script;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Requests on a process's standard input, and answers on its standard output. */
class PipeLoad extends Load {
  private static final int READ_BYTES = 64 * 1024;

  private final Feeder feeder;
  private final Answers answers;
  private final CountDownLatch pipesOpen = new CountDownLatch(2);
  private volatile long sent;
  private volatile long answered;
  private volatile @Nullable IOException brokenPipe;

  PipeLoad(Script requests, Answers answers) {
    super(List.of(requests));
    this.feeder = new Feeder(requests);
    this.answers = answers;
  }

  @Override
  void redirect(ProcessBuilder builder, File log) {
    builder.redirectError(log);
  }

  @Override
  void start(Process process, Arrivals arrivals) {
    inBackground(() -> feed(process));
    inBackground(() -> read(process, arrivals));
  }

  @Override
  void ease() {
    feeder.ease();
  }

  @Override
  void endWithCycle() {
    feeder.endWithCycle();
  }

  @Override
  boolean hasSentAll() {
    return feeder.hasSentAll();
  }

  @Override
  void stop() {
    feeder.stop();
    setPaused(false);
  }

  @Override
  void end(Process process) throws InterruptedException {
    awaitExit(process, false);
    pipesOpen.await();
    if (brokenPipe != null) {
      fail("it closed its pipes early (" + brokenPipe + ")");
    } else if (answered != sent) {
      fail(answered + " answers to " + sent + " requests");
    }
  }

  @Override
  void terminate(Process process) throws InterruptedException {
    setPaused(false);
    process.toHandle().destroy();
    awaitExit(process, true);
    stop();
    pipesOpen.await();
  }

  /** Returns how many requests it wrote before it closed the input. */
  long send(Process process) throws IOException, InterruptedException {
    return feeder.feed(process.getOutputStream());
  }

  /** So many answers have just come. */
  void hear(int answers) {}

  private void feed(Process process) {
    try {
      sent = send(process);
    } catch (IOException e) {
      brokenPipe = e;
    } catch (InterruptedException e) {
      fail("interrupted");
    } finally {
      pipesOpen.countDown();
    }
  }

  private void read(Process process, Arrivals arrivals) {
    byte[] piece = new byte[READ_BYTES];
    try (InputStream output = process.getInputStream()) {
      for (int length = output.read(piece); length > 0; length = output.read(piece)) {
        if (failure() == null) {
          answers.findWrong(piece, length).ifPresent(this::fail);
        }
        int lines = Script.countLines(piece, 0, length);
        arrivals.add(lines);
        hear(lines);
        TimeUnit.NANOSECONDS.sleep(pauseNsAfter(lines));
        awaitUnpaused();
      }
    } catch (IOException e) {
      brokenPipe = e;
    } catch (InterruptedException e) {
      fail("interrupted");
    } finally {
      answered = arrivals.total();
      pipesOpen.countDown();
    }
  }
}
