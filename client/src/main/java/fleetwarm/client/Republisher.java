package fleetwarm.client;

import fleetwarm.client.Borrowed.Loan;
import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Limits;
import fleetwarm.protocol.Request;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes sure that a majority has what is {@link Borrowed}: it fetches each entry and publishes it
 * as it is. A node that has it already stores nothing. It belongs to one thread.
 */
final class Republisher {
  private static final int MAX_BATCH = 64;

  /** The variant that is in use is mostly among the best. */
  private static final int[] FETCH_LIMITS = {2, Limits.MESSAGE_ENTRIES};

  private final CacheClient.Config config;
  private final Borrowed borrowed;
  private final MajoritySender sender;
  private final Meters meters;
  private final Fetcher fetcher;
  private int batchLimit = MAX_BATCH;

  Republisher(
      CacheClient.Config config, Network network, Borrowed borrowed, MajoritySender sender) {
    this.config = config;
    this.borrowed = borrowed;
    this.sender = sender;
    meters = network.meters;
    fetcher = new Fetcher(Links.shuffled(network), 0);
  }

  /** Returns false if some entry of the batch was not found, or not saved. */
  boolean settleBatch(Parcel parcel) throws InterruptedException {
    parcel.asksFirst = true;
    List<Loan> packed = new ArrayList<>();
    boolean foundAll = true;
    for (Loan loan : borrowed.first(batchLimit)) {
      Publication.Encoded found = fetch(loan);
      if (found == null) {
        foundAll = false;
        borrowed.putLast(loan);
        fetcher.moveOn();
      }
      if (found == null || !parcel.add(found.entry(), found.chunks())) {
        break;
      }
      packed.add(loan);
    }
    if (!packed.isEmpty() && sender.deliver(parcel) != MajoritySender.Outcome.SAVED) {
      batchLimit = Math.max(packed.size() / 2, 1);
      return false;
    }
    for (Loan loan : packed) {
      borrowed.settle(loan);
    }
    batchLimit = Math.min(2 * batchLimit, MAX_BATCH);
    return foundAll;
  }

  private Publication.@Nullable Encoded fetch(Loan loan) throws InterruptedException {
    try {
      for (int limit : FETCH_LIMITS) {
        Request request =
            new Request.FetchRoutine(config.fingerprint(), loan.routine(), config.cohort(), limit);
        Answer.Found found =
            fetcher.fetch(request, Answer.Found.class, Clock.after(Patience.MAX_MS));
        found.check(config.fingerprint());
        for (Entry entry : found.entries()) {
          if (entry.variant() == loan.variant()) {
            return new Publication.Encoded(entry, chunksOf(entry, found));
          }
        }
      }
      meters.problem = "the nodes that are up do not have the code of " + loan.routine();
    } catch (IOException | MalformedException e) {
      meters.problem = String.valueOf(e.getMessage());
    }
    return null;
  }

  private static List<Chunk> chunksOf(Entry entry, Answer.Found found) {
    Set<Hash> parts = new HashSet<>(entry.parts());
    List<Chunk> chunks = new ArrayList<>();
    for (Chunk chunk : found.chunks()) {
      if (chunk.hash().equals(entry.code()) || parts.contains(chunk.hash())) {
        chunks.add(chunk);
      }
    }
    return chunks;
  }
}
