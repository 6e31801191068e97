package fleetwarm.client;

import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Segment;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rest of the response that won a {@link Race}, on the owner's thread, for as long as its
 * node keeps up the {@link Pace}.
 */
final class Download {
  /** The rest is better asked of another node. The caller aborts the call. */
  static final class Outpaced extends IOException {
    private static final long serialVersionUID = 1;

    final int fasterNode;

    Outpaced(Link slow, int fasterNode) {
      super(slow.address + ": its answer comes too slowly");
      this.fasterNode = fasterNode;
    }
  }

  /** So many bytes renew the time of a download that may take as long as it makes headway. */
  private static final int HEADWAY_BYTES = 64 << 10;

  private static final int HEADWAY_MS = 60_000;

  private final Call call;
  private final Pace pace;
  private long deadlineNs;
  private boolean isRenewed;
  private long headwayBytes;
  private @Nullable RevocationWatch watch;

  Download(Call call, Pace pace, long deadlineNs) {
    this.call = call;
    this.pace = pace;
    this.deadlineNs = deadlineNs;
    pace.begin(call.link.index, call.link.network.meters.roundTripNs());
  }

  /** With no deadline but for a trickle: a build that changes may not go on from a broken pack. */
  static Download ofAnyLength(Call call, Pace pace) {
    Download download = new Download(call, pace, Clock.after(HEADWAY_MS));
    download.isRenewed = true;
    return download;
  }

  /** Has the watch start even in the middle of a slow frame. */
  void watchWith(RevocationWatch other) {
    watch = other;
  }

  /** The response's first frame. */
  <T extends Answer> T answer(Class<T> wanted) throws IOException {
    if (!call.hasAnswer()) {
      readFrame();
      call.openAnswer();
    }
    if (!wanted.isInstance(call.answer())) {
      throw new MalformedException("the answer is of another kind than the request");
    }
    return wanted.cast(call.answer());
  }

  /** The next frame after an {@link Answer.Segments}. It is valid until the next is read. */
  Segment segment(byte[] nonce) throws IOException {
    readFrame();
    return call.openSegment(nonce, call.frames());
  }

  private void readFrame() throws IOException {
    Frames frames = call.frames();
    long spentNs = 0;
    long quietNs = 0;
    while (true) {
      if (watch != null && watch.answerNs() > 0) {
        pace.noteAnswer(watch.answerNs());
      }
      int faster = pace.next(frames.frameLeft(), spentNs, frames.bodyLeft());
      if (faster != call.link.index) {
        throw new Outpaced(call.link, faster);
      }
      long before = frames.bodyLeft();
      long startNs = System.nanoTime();
      long tickNs = pace.tickLeftNs();
      boolean isWhole = frames.poll(Clock.earlier(startNs + tickNs, deadlineNs));
      // What it took beyond the timeout, this process spent waiting for a core.
      long waitedNs = Math.min(System.nanoTime() - startNs, tickNs);
      pace.add(before - frames.bodyLeft(), waitedNs);
      headwayBytes += before - frames.bodyLeft();
      if (isRenewed && headwayBytes >= HEADWAY_BYTES) {
        headwayBytes = 0;
        deadlineNs = Clock.after(HEADWAY_MS);
      }
      if (isWhole) {
        return;
      }
      if (watch != null) {
        watch.startIfDue();
      }
      spentNs += waitedNs;
      quietNs = before == frames.bodyLeft() ? quietNs + waitedNs : 0;
      if (pace.isStalled(quietNs) || Clock.msUntil(deadlineNs) == 0) {
        throw Frames.timeout();
      }
    }
  }
}
