package fleetwarm.app;

import fleetwarm.app.tiering.Seeding;
import fleetwarm.protocol.Run.State;
import fleetwarm.sharing.cli.Evidence;
import java.io.IOException;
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
      // Standard input and output are the guest's.
      String script = "exec </dev/null >&2\n" + evidence.command();
      command = new ProcessBuilder("/bin/sh", "-c", script).inheritIO().start();
      listener.setDaemon(true);
      listener.start();
    }
  }

  /** Waits for the command. */
  @Override
  public void run() {
    try {
      Process started = command;
      int status = started == null ? 1 : started.waitFor();
      if (status == 0) {
        seeding.vouch(evidence.source());
      } else {
        seeding.report(State.FAILED, "its --while command ended with the status " + status);
      }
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
    if (started != null && started.isAlive()) {
      var descendants = started.descendants().toList();
      started.destroy();
      descendants.forEach(ProcessHandle::destroy);
    }
  }
}
