package fleetwarm.client;

import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Receipt;
import fleetwarm.protocol.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to save a batch of entries in one epoch: the whole rule for when a publish counts as
 * saved. It does no I/O and knows no clock, so it may take as long as its caller cares to wait.
 * Send {@link #request} to every address, and pass each answer of the client's own cluster to
 * {@link #answered}, and any other outcome to {@link #failed}. Only the {@link #epoch} carries over
 * to the next attempt. It belongs to one thread at a time.
 */
public final class PublishAttempt {
  public enum State {
    /** No majority yet. An attempt that is given up in this state has failed. */
    PENDING,
    SAVED,
    /** The build is in another epoch, as after a retirement. Try again at once, in that one. */
    OTHER_EPOCH,
    /** No majority this time; another attempt may succeed. */
    FAILED,
    /** No majority, and so many nodes are full or reject the batch that there can be none. */
    REFUSED
  }

  private final Hash fingerprint;
  private final List<Entry> entries;
  private final Map<Hash, Chunk> chunks;
  private final long named;
  private final boolean[] sentParts;
  private final @Nullable Receipt[] receipts;
  private final Map<Long, Quorum> quorums = new HashMap<>();
  private int unfinished;
  private int refusals;
  private boolean decided;
  private boolean hadPartsOfTheirOwn;
  private long epoch;

  /**
   * @param entries at least one, all of one build
   * @param chunks every chunk that they name
   * @param epoch that of the last attempt for this build, or 0
   */
  public PublishAttempt(List<Entry> entries, Map<Hash, Chunk> chunks, int addresses, long epoch) {
    this.fingerprint = entries.get(0).label().fingerprint();
    this.entries = entries;
    this.chunks = chunks;
    this.named = epoch;
    this.epoch = epoch;
    this.sentParts = new boolean[addresses];
    this.receipts = new Receipt[addresses];
    this.unfinished = addresses;
  }

  /** The first request. It has the code, which is most likely new, and none of the parts. */
  public Request.Publish request() {
    return requestWith(List.of());
  }

  /** A first request with every chunk, for entries whose parts are most likely new too. */
  Request.Publish wholeRequest() {
    return requestWith(new ArrayList<>(chunks.keySet()));
  }

  /** Whether all parts together are smaller than the code, which a second request brings again. */
  private boolean hasLightParts() {
    long bytes = 0;
    for (Chunk chunk : chunks.values()) {
      bytes += chunk.bytes().length;
    }
    for (Chunk code : request().chunks()) {
      bytes -= 2L * code.bytes().length;
    }
    return bytes < 0;
  }

  /** Whether a node has lacked as many parts as there are entries, or any of light ones. */
  boolean hadPartsOfTheirOwn() {
    return hadPartsOfTheirOwn;
  }

  /** A first request with no chunk, for entries that nodes may have, or that are slow to send. */
  Request.Publish bareRequest() {
    return new Request.Publish(fingerprint, named, entries, List.of());
  }

  /** Takes an answer, and returns the next request for that address if there is one. */
  public Request.@Nullable Publish answered(int address, Answer answer) {
    if (answer instanceof Answer.Published published) {
      if (published.missing().isEmpty()) {
        count(address, published.receipt());
      } else if (!sentParts[address]) {
        sentParts[address] = true;
        hadPartsOfTheirOwn |= published.missing().size() >= entries.size() || hasLightParts();
        return requestWith(published.missing());
      }
    } else if (answer instanceof Answer.Refused refused
        && (refused.reason() == Answer.Reason.FULL || refused.reason() == Answer.Reason.INVALID)) {
      refusals++;
    }
    unfinished--;
    return null;
  }

  /** A majority settles the epoch, even a lower one: the cluster may be a new one. */
  private void count(int address, Receipt receipt) {
    if (decided) {
      return;
    }
    Quorum quorum = quorums.get(receipt.epoch());
    if (quorum == null) {
      quorum = new Quorum();
      quorums.put(receipt.epoch(), quorum);
    }
    receipts[address] = receipt;
    decided = quorum.add(receipt);
    epoch = decided ? receipt.epoch() : Math.max(epoch, receipt.epoch());
  }

  /** Whether another receipt shows that the process at this address has been replaced. */
  boolean isReplaced(int address) {
    Receipt receipt = receipts[address];
    for (Quorum quorum : quorums.values()) {
      if (receipt != null && quorum.isOutdated(receipt)) {
        return true;
      }
    }
    return false;
  }

  /** Notes that one address will give no answer. */
  public void failed() {
    unfinished--;
  }

  public State state() {
    if (decided) {
      return epoch == named ? State.SAVED : State.OTHER_EPOCH;
    }
    if (2 * refusals > sentParts.length) {
      return State.REFUSED;
    }
    return unfinished > 0 ? State.PENDING : State.FAILED;
  }

  /** The epoch in which the batch was saved, and which the next attempt should name. */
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
    return new Request.Publish(fingerprint, named, entries, new ArrayList<>(sent.values()));
  }

  private void include(Hash hash, Map<Hash, Chunk> sent) {
    Chunk chunk = chunks.get(hash);
    if (chunk != null) {
      sent.put(hash, chunk);
    }
  }
}
