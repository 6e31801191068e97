package fleetwarm.client;

import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Segment;
import org.jspecify.annotations.Nullable;

/** How far one request at one node has come. The driver writes it between the machine's steps. */
public class Exchange {
  /** How it stands. */
  public enum Stage {
    WAITING,
    /** It waits for something that has no timeout, such as a name lookup. */
    BLOCKED,
    /** The node has said nothing for as long as the request allowed. It may still answer. */
    SILENT,
    /** The answer has begun. */
    ANSWERED,
    FAILED,
    /** A relay has failed, so the rest is to be asked of the same node. */
    ASK_AGAIN,
    /** A relay gets nothing from this node, so the rest is to be asked of the next. */
    ASK_NEXT
  }

  public Stage stage = Stage.WAITING;

  /** Why there is no useful answer, in words for the user. */
  public String problem = "";

  /** Whether it is a long poll that has reached its node on a kept connection. */
  public boolean isHeld;

  /** How long heartbeats have kept it waiting, which is no delay. */
  public long heldNs;

  /** The answer's first frame, or null while that is still coming. */
  public @Nullable Answer head;

  /** Whether the node has no room to keep this client's connection. */
  public boolean isNodeFull;

  /** Whether the node, having answered, can be told which variants to leave out. */
  public boolean takesVariants;

  /** How long the node has asked to be left alone, in a refusal. */
  public int delayMs;

  /** The next segment, until the machine has taken it. Only then does the driver read on. */
  public @Nullable Segment segment;

  /** How long the driver has waited for the answer's bytes, without its waits for a core. */
  public long waitedNs;

  /** What is lacking of the present frame. */
  public int frameLeft;

  /** What is lacking of the whole answer. */
  public long bodyLeft;

  /** Ends it, and blames the node. */
  public void fail(Exception cause) {
    stage = Stage.FAILED;
    problem = String.valueOf(cause.getMessage());
  }
}
