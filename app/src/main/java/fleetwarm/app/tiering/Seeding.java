package fleetwarm.app.tiering;

import fleetwarm.protocol.Run.State;
import fleetwarm.sharing.Sharing;
import fleetwarm.sharing.cli.Evidence;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Leads a run from the evidence for its traffic, through its last compiles, to its final note. */
public final class Seeding implements Runnable {
  private final Sharing<?> sharing;
  private final Executor compiles;
  private final CountDownLatch compiled = new CountDownLatch(1);
  private volatile String evidence = "";
  private boolean isDraining;
  private boolean isDone;

  Seeding(Sharing<?> sharing, Executor compiles) {
    this.sharing = sharing;
    this.compiles = compiles;
  }

  /** Any thread may call this, and the next two. */
  public void report(State state, String detail) {
    sharing.reportRun(state, detail);
  }

  public void vouch(String words) {
    evidence = words;
  }

  public boolean isVouchedFor() {
    if (evidence.isEmpty() && sharing.isVouchedFor()) {
      evidence = Evidence.OPERATOR;
    }
    return !evidence.isEmpty();
  }

  /** Whether there is evidence, and the compiles that were asked for until then are over. */
  boolean isDrained() {
    if (!isDraining && isVouchedFor()) {
      isDraining = true;
      report(State.SAVING, evidence);
      compiles.execute(this);
    }
    return compiled.getCount() == 0;
  }

  boolean awaitDrained(long timeoutMs) throws InterruptedException {
    return isDrained() || (isDraining && compiled.await(timeoutMs, TimeUnit.MILLISECONDS));
  }

  /** On the compiler's thread, behind those compiles. */
  @Override
  public void run() {
    compiled.countDown();
  }

  /** Once their results are taken in. The client sends the note when they are saved. */
  void conclude() {
    if (!isDone && isVouchedFor()) {
      isDone = true;
      report(State.SEEDED, evidence);
    }
  }
}
