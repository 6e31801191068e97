package fleetwarm.lab.fuzz.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.lab.fuzz.program.History;
import fleetwarm.lab.fuzz.program.Program;
import fleetwarm.lab.fuzz.program.Transcript;
import fleetwarm.runtime.Guest;
import fleetwarm.runtime.Host;
import fleetwarm.runtime.Service;
import fleetwarm.sharing.Offer;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Replays one history. Call it through {@link #onGuestThread}. */
public final class GuestProcess {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final ByteArrayOutputStream out = new ByteArrayOutputStream();
  private final ByteArrayOutputStream err = new ByteArrayOutputStream();
  private final History history;
  private final Host host;
  private final Guest guest;

  private GuestProcess(Program program, History history) {
    this.history = history;
    host =
        new Host(
            history.settings(),
            Map.of(),
            new PrintStream(out, true, UTF_8),
            new PrintStream(err, true, UTF_8),
            history.publicNames());
    guest = new Guest(program.classes(history.edition()), host);
  }

  public static Transcript interpret(Program program, History history) {
    return new GuestProcess(program, history).replay(() -> {});
  }

  public static Outcome run(Program program, History history, Stress stress, List<Offer> offers) {
    GuestProcess process = new GuestProcess(program, history);
    try (Stepper stepper = new Stepper(process.guest, stress, offers)) {
      return stepper.finish(process.replay(stepper::beforeRequest));
    }
  }

  /**
   * Runs work on a thread with a guest's stack. Miscompiled code may never end, which is a fault.
   */
  public static <T> T onGuestThread(Callable<T> work) {
    FutureTask<T> task = new FutureTask<>(work);
    Thread thread = new Thread(null, task, "guest", Guest.STACK_BYTES);
    thread.setDaemon(true);
    thread.start();
    try {
      return task.get(PATIENCE.toSeconds(), TimeUnit.SECONDS);
    } catch (TimeoutException e) {
      Fault fault = new Fault("the guest is still running after " + PATIENCE.toSeconds() + " s");
      fault.setStackTrace(thread.getStackTrace());
      throw fault;
    } catch (ExecutionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw new IllegalStateException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(e);
    }
  }

  private Transcript replay(Runnable beforeRequest) {
    beforeRequest.run();
    Service service = guest.service(Program.SERVICE);
    for (String request : history.requests()) {
      beforeRequest.run();
      host.out().println(service.handle(request));
    }
    return new Transcript(out.toString(UTF_8), err.toString(UTF_8));
  }
}
