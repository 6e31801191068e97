package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.role.Standing;
import fleetwarm.hotspot.wire.Child;
import fleetwarm.protocol.Run.State;
import fleetwarm.sharing.Sharing;
import fleetwarm.sharing.cli.CannotSeed;
import fleetwarm.sharing.cli.Evidence;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hears who vouches for a running seeder's traffic: the operator, or a child process that ends with
 * 0. That is the command of {@code --while}, or the one that counts requests.
 */
final class Witness {
  private final Evidence evidence;
  private final Sharing<?> sharing;
  private final Standing standing;
  private @Nullable Child child;
  private String heard = "";

  /** Starts the child. {@code java} is a command that runs a class of ours, but for its name. */
  Witness(Evidence evidence, List<String> java, Sharing<?> sharing, Standing standing) {
    this.standing = standing;
    this.evidence = evidence;
    this.sharing = sharing;
    List<String> command = new ArrayList<>();
    if (evidence.requests() > 0) {
      command.addAll(evidence.counterCommand(java));
      command.add("" + evidence.requests());
    } else if (!evidence.command().isEmpty()) {
      command.addAll(evidence.shell());
    }
    try {
      child = command.isEmpty() ? null : Child.beside(command, CannotSeed.VARIABLES);
    } catch (IOException e) {
      fail("did not start: " + e.getMessage());
    }
  }

  /** The evidence in words, or the empty string while there is none. */
  String listen() {
    int status = child == null ? Child.RUNNING : child.status();
    if (status != Child.RUNNING) {
      child = null;
    }
    if (heard.isEmpty()) {
      if (status == 0 || sharing.isVouchedFor()) {
        heard = status == 0 ? evidence.source() : Evidence.OPERATOR;
        standing.reach(State.SAVING, heard);
      } else if (status == Child.UNKNOWN) {
        fail("ended with an unknown status, as by a signal");
      } else if (status != Child.RUNNING) {
        fail("ended with the status " + status);
      }
    }
    return heard;
  }

  /** Whether the child has yet to say its word. */
  boolean isUndecided() {
    return listen().isEmpty() && child != null;
  }

  private void fail(String how) {
    String who = evidence.requests() > 0 ? "the reader of its --counter " : "its --while command ";
    standing.reach(State.FAILED, who + how);
  }

  void close() {
    if (child != null) {
      child.stop();
      child = null;
    }
  }
}
