package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.role.Standing;
import fleetwarm.hotspot.wire.Child;
import fleetwarm.protocol.Run.State;
import fleetwarm.sharing.Sharing;
import fleetwarm.sharing.cli.CannotSeed;
import fleetwarm.sharing.cli.Evidence;
import fleetwarm.sharing.cli.RequestCounter;
import java.io.IOException;
import java.io.PrintStream;
import org.jspecify.annotations.Nullable;

/**
 * Hears who vouches for a running seeder's traffic: the operator, the service's count of requests,
 * or the command of {@code --while} as it ends with 0.
 */
final class Witness {
  private final Evidence evidence;
  private final Sharing<?> sharing;
  private final Standing standing;
  private @Nullable Child child;
  private @Nullable CountWatch count;
  private String heard = "";

  /** Starts the command, or begins to read the count. */
  Witness(Evidence evidence, PrintStream log, Sharing<?> sharing, Standing standing) {
    this.standing = standing;
    this.evidence = evidence;
    this.sharing = sharing;
    try {
      if (evidence.requests() > 0) {
        count = new CountWatch(new RequestCounter(evidence.counter()), evidence.requests(), log);
        count.start();
      } else if (!evidence.command().isEmpty()) {
        child = Child.beside(evidence.shell(), CannotSeed.VARIABLES);
      }
    } catch (IOException e) {
      if (evidence.requests() > 0) {
        // The message may quote the option, which is not for the cache's readers.
        log.println("fleetwarm: --counter is wrong: " + e.getMessage());
        standing.reach(State.FAILED, "its --counter is wrong, as its standard error tells");
      } else {
        fail("did not start: " + e.getMessage());
      }
    }
  }

  /** The evidence in words, or the empty string while there is none. */
  String listen() {
    int status = child == null ? Child.RUNNING : child.status();
    if (status != Child.RUNNING) {
      child = null;
    }
    if (heard.isEmpty()) {
      boolean isMet = status == 0 || (count != null && count.isReached());
      if (isMet || sharing.isVouchedFor()) {
        heard = isMet ? evidence.source() : Evidence.OPERATOR;
        standing.reach(State.SAVING, heard);
      } else if (status == Child.UNKNOWN) {
        fail("ended with an unknown status, as by a signal");
      } else if (status != Child.RUNNING) {
        fail("ended with the status " + status);
      }
    }
    return heard;
  }

  /** Whether the command or the count has yet to say its word. */
  boolean isUndecided() {
    return listen().isEmpty() && (child != null || count != null);
  }

  private void fail(String how) {
    standing.reach(State.FAILED, "its --while command " + how);
  }

  void close() {
    if (count != null) {
      count.close();
      count = null;
    }
    if (child != null) {
      child.stop();
      child = null;
    }
  }
}
