package fleetwarm.app;

import fleetwarm.app.tiering.Seeding;
import fleetwarm.protocol.Run.State;
import fleetwarm.sharing.cli.Evidence;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gathers the evidence for a named instance's traffic, which {@code await} needs. */
final class Witness implements Runnable {
  private static final int LAST_WORD_MS = 1_000;

  private final Thread listener = new Thread(this, "fleetwarm-witness");
  private final Evidence evidence;
  private final Seeding seeding;
  private volatile @Nullable Process command;
  private volatile long requests;

  Witness(Evidence evidence, Seeding seeding) {
    this.evidence = evidence;
    this.seeding = seeding;
  }

  void start() throws IOException {
    seeding.report(State.WAITING, evidence.source());
    if (!evidence.command().isEmpty()) {
      ProcessBuilder inItsOwnGroup = new ProcessBuilder("setsid");
      inItsOwnGroup.command().addAll(evidence.shell());
      command = inItsOwnGroup.redirectError(Redirect.INHERIT).start();
      listener.setDaemon(true);
      listener.start();
    }
  }

  /** Waits for the command. */
  @Override
  public void run() {
    try {
      Process started = Objects.requireNonNull(command);
      int ended = started.waitFor();
      String told = started.inputReader().readLine();
      if ("0".equals(told)) {
        seeding.vouch(evidence.source());
      } else {
        String status = told != null ? told : "" + ended;
        seeding.report(State.FAILED, "its --while command ended with the status " + status);
      }
    } catch (IOException e) {
      seeding.report(State.FAILED, "the status of its --while command is lost: " + e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Counts a request that did not fail. Guest thread only. */
  @SuppressWarnings("NonAtomicVolatileUpdate")
  void answered() {
    if (requests <= evidence.requests() && ++requests == evidence.requests()) {
      seeding.vouch(evidence.source());
    }
  }

  /** For a guest that has ended with 0. A service's boot alone is not its work. */
  void succeeded(boolean isService) {
    if (evidence.isBatch() && isService && requests == 0) {
      seeding.report(State.FAILED, "it answered no request");
    } else if (evidence.isBatch()) {
      seeding.vouch(evidence.source());
    }
  }

  /** For a seeder's exit, before its code is saved. The command may have caused that exit. */
  void end(boolean hasFailed) {
    try {
      listener.join(LAST_WORD_MS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    if (!seeding.isVouchedFor()) {
      seeding.report(State.ENDED, evidence.source());
    } else if (hasFailed) {
      seeding.report(State.FAILED, "it failed before its code was saved");
    }
    Process started = command;
    try {
      if (started != null) {
        started.getOutputStream().close();
      }
    } catch (IOException e) {
      // The exit closes it too.
    }
  }
}
