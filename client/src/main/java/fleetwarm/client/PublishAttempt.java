package fleetwarm.client;

import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Limits;
import fleetwarm.protocol.Request;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to save a batch of entries: the whole rule for when a publish counts as saved. It
 * does no I/O and is handed the time, so a simulation can drive it as the client does. Send {@link
 * #request} to every address, and pass each outcome to {@link #answered} or {@link #failed}.
 * Nothing carries over from one attempt to the next. It belongs to one thread at a time.
 */
public final class PublishAttempt {
  public enum State {
    PENDING,
    SAVED,
    /** No majority this time; another attempt may succeed. */
    FAILED,
    /** No majority, and so many nodes are full or reject the batch that there can be none. */
    REFUSED
  }

  /** A node asks for missing chunks once, and again if a retirement drops those it had. */
  private static final int MAX_ROUNDS = 3;

  private final Hash fingerprint;
  private final List<Entry> entries;
  private final Map<Hash, Chunk> chunks;
  private final long deadlineNs;
  private final int[] rounds;
  private final Quorum quorum = new Quorum();
  private int unfinished;
  private int refusals;
  private boolean saved;
  private long epoch;

  /**
   * @param entries at least one, all of one build
   * @param chunks every chunk that they name
   * @param nowNs a monotonic clock, read before any request is sent
   */
  public PublishAttempt(List<Entry> entries, Map<Hash, Chunk> chunks, int addresses, long nowNs) {
    this.fingerprint = entries.get(0).label().fingerprint();
    this.entries = entries;
    this.chunks = chunks;
    this.deadlineNs = nowNs + Limits.ATTEMPT_MS * 1_000_000L;
    this.rounds = new int[addresses];
    this.unfinished = addresses;
  }

  /** The first request. It has the code, which is most likely new, and none of the parts. */
  public Request.Publish request() {
    return requestWith(List.of());
  }

  /**
   * Takes an answer, and returns the next request for that address if there is one.
   *
   * @param nowNs read after the answer arrived
   */
  public Request.@Nullable Publish answered(int address, Answer answer, long nowNs) {
    if (answer instanceof Answer.Published published && nowNs - deadlineNs < 0) {
      if (published.missing().isEmpty()) {
        if (!saved && quorum.add(published.member(), published.epoch())) {
          saved = true;
          epoch = published.epoch();
        }
      } else if (++rounds[address] < MAX_ROUNDS) {
        return requestWith(published.missing());
      }
    } else if (answer instanceof Answer.Refused refused
        && (refused.reason() == Answer.Reason.FULL || refused.reason() == Answer.Reason.INVALID)) {
      refusals++;
    }
    unfinished--;
    return null;
  }

  /** Notes that one address will give no answer. */
  public void failed() {
    unfinished--;
  }

  public State state(long nowNs) {
    if (saved) {
      return State.SAVED;
    }
    if (2 * refusals > rounds.length) {
      return State.REFUSED;
    }
    return unfinished > 0 && nowNs - deadlineNs < 0 ? State.PENDING : State.FAILED;
  }

  public long deadlineNs() {
    return deadlineNs;
  }

  /** The epoch in which the batch was saved. */
  public long epoch() {
    return epoch;
  }

  private Request.Publish requestWith(List<Hash> missing) {
    Map<Hash, Chunk> sent = new LinkedHashMap<>();
    for (Entry entry : entries) {
      include(entry.code(), sent);
    }
    for (Hash hash : missing) {
      include(hash, sent);
    }
    return new Request.Publish(fingerprint, entries, new ArrayList<>(sent.values()));
  }

  private void include(Hash hash, Map<Hash, Chunk> sent) {
    Chunk chunk = chunks.get(hash);
    if (chunk != null) {
      sent.put(hash, chunk);
    }
  }
}
