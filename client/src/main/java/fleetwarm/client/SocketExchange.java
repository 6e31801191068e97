package fleetwarm.client;

import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.SealException;
import java.io.IOException;
import java.util.List;

/** A {@link Call}, and the reading of its frames on the driver's thread, to which it belongs. */
final class SocketExchange extends Exchange {
  final Call call;
  private int segments;

  SocketExchange(Call call) {
    this.call = call;
  }

  /** Takes what the link's thread has done, until that has ended. */
  void look() {
    if (stage.compareTo(Stage.ANSWERED) >= 0) {
      return;
    }
    stage = call.stage();
    heldNs = call.heldNs();
    problem = call.problem();
    delayMs = call.delayMs();
    if (stage == Stage.ANSWERED) {
      isNodeFull = call.isNodeFull();
      noteProgress();
    }
  }

  /** Those of the segments that are still to be read. */
  List<byte[]> noncesLeft() {
    return head instanceof Answer.Segments named
        ? named.nonces().subList(segments, named.nonces().size())
        : List.of();
  }

  boolean wantsBytes() {
    return stage == Stage.ANSWERED && segment == null && (head == null || !noncesLeft().isEmpty());
  }

  /** Reads until a frame is whole, or so long. */
  void read(long waitNs) {
    try {
      long startNs = System.nanoTime();
      boolean isWhole = call.frames().poll(startNs + waitNs);
      // What it took beyond the timeout, this process spent waiting for a core.
      waitedNs += Math.min(System.nanoTime() - startNs, waitNs);
      if (isWhole && head == null) {
        call.openAnswer();
      } else if (isWhole) {
        open(call.frames());
        if (noncesLeft().isEmpty()) {
          call.release();
        }
      }
      noteProgress();
    } catch (IOException | MalformedException | SealException e) {
      fail(e);
    }
  }

  /** Takes the next segment's frame, which is whole. */
  void open(Frames frames) {
    segment = call.openSegment(noncesLeft().get(0), frames);
    segments++;
  }

  @Override
  public void fail(Exception cause) {
    stage = Stage.FAILED;
    call.fail(cause);
    problem = call.problem();
  }

  private void noteProgress() {
    head = call.answer();
    takesVariants = call.takesVariants();
    bodyLeft = call.bodyLeft();
    frameLeft = bodyLeft == 0 ? 0 : call.frames().frameLeft();
  }
}
