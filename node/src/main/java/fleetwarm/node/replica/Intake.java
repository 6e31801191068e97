package fleetwarm.node.replica;

import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Holding;
import fleetwarm.node.store.StandIns;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Answer.Reason;
import fleetwarm.protocol.Answer.Refused;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Limits;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Receipt;
import fleetwarm.protocol.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Stores what clients publish, and acknowledges it once it is durable. */
final class Intake {
  private static final long FREE_SPACE_INTERVAL_MS = 200;
  private static final long NOTE_RESERVE_BYTES = Quotas.RESERVE_BYTES / 8;

  /**
   * A full node still pulls what a peer with room has taken. So far past a limit it acknowledges
   * that too. Further on it refuses, or one such peer would keep publishers going for ever.
   */
  private static final long PULLED_SLACK_BYTES = 16 << 20;

  /** So many entries of a build's pins and revocations are taken past every limit. */
  private static final int FREE_LATCH_ENTRIES = 2_048;

  /** The {@link StandIns} count as one build for that. */
  private static final BuildId ALL_STAND_INS = new BuildId(Hash.wrap(new byte[Hash.BYTES]), 0);

  /** How many of those each build has had since there was last room for a note of it. */
  private final Map<BuildId, Integer> freeLatches = new HashMap<>();

  private final Store store;
  private final Quotas quotas;
  private final Host host;
  private long freeBytes;
  private long nextLookMs;

  Intake(Store store, Quotas quotas, Host host) {
    this.store = store;
    this.quotas = quotas;
    this.host = host;
    nextLookMs = host.nowMs();
  }

  /** A receipt is made when it is sent, so that it names the incarnations known by then. */
  void publish(Request.Publish publish, LongFunction<Receipt> receipts, Consumer<Answer> reply) {
    Holding build = store.build(publish.fingerprint());
    BuildId id = build.id();
    if (publish.epoch() != id.epoch()) {
      reply.accept(new Answer.Published(receipts.apply(id.epoch()), List.of()));
      return;
    }
    List<Entry> lacking = new ArrayList<>(publish.entries());
    lacking.removeIf(entry -> store.hasEntry(id, entry.name()));
    Refused refusal = refusal(build, publish.entries(), lacking);
    if (refusal != null) {
      reply.accept(refusal);
      return;
    }
    Map<Hash, Chunk> sent = new HashMap<>();
    publish.chunks().forEach(chunk -> sent.put(chunk.hash(), chunk));
    List<Hash> needed = store.missingChunks(id, lacking);
    List<Hash> missing =
        needed.stream()
            .filter(hash -> !sent.containsKey(hash))
            .limit(Limits.MESSAGE_CHUNKS)
            .toList();
    Runnable answer = () -> reply.accept(new Answer.Published(receipts.apply(id.epoch()), missing));
    if (!missing.isEmpty()) {
      // Nothing is stored yet: half a publish could fill the quota that the other half needs.
      answer.run();
      return;
    }
    needed.forEach(hash -> store.putChunk(id, Objects.requireNonNull(sent.get(hash))));
    lacking.sort(Comparator.comparing(entry -> !Note.isNote(entry))); // See Backlog.HEAD_NAMES.
    store.putEntries(id, lacking);
    store.whenDurable(answer);
  }

  private @Nullable Refused refusal(Holding build, List<Entry> entries, List<Entry> lacking) {
    if (host.nowMs() >= nextLookMs) {
      freeBytes = store.freeBytes();
      nextLookMs = host.nowMs() + FREE_SPACE_INTERVAL_MS;
    }
    long slack = lacking.isEmpty() ? PULLED_SLACK_BYTES : 0;
    String why = quotas.whyBuildIsFull(build.bytes() - slack, build.id());
    Hash fingerprint = build.id().fingerprint();
    long serviceBytes = store.serviceBytes(fingerprint);
    why = why != null ? why : quotas.whyServiceIsFull(serviceBytes - slack, fingerprint);
    long free = Math.min(freeBytes, Quotas.RESERVE_BYTES) + slack;
    why = why != null ? why : quotas.whyNodeIsFull(store.bytes() - slack, free);
    // A build must be pinned or named when the cache is full too, and notes are few and tiny.
    // Pins decide what may go to make room, so they may use the ballast. So may a revocation.
    // But no service may fill the others' room with what it calls notes.
    boolean hasNoteRoom =
        (lacking.isEmpty() || freeBytes > NOTE_RESERVE_BYTES)
            && quotas.whyServiceIsFull(serviceBytes - NOTE_RESERVE_BYTES, fingerprint) == null;
    boolean fits = why == null || (hasNoteRoom && entries.stream().allMatch(Note::isTiny));
    BuildId payer = StandIns.include(fingerprint) ? ALL_STAND_INS : build.id();
    int latches = freeLatches.getOrDefault(payer, 0) + lacking.size();
    boolean isFree =
        latches <= FREE_LATCH_ENTRIES
            && entries.stream().allMatch(entry -> isOperatorsWord(entry, build));
    if (why != null && !fits && !isFree) {
      return full(why);
    } else if (lacking.isEmpty()) {
      return null;
    } else if (store.isBacklogged()) {
      return new Refused(Reason.BUSY, "the disk is behind");
    } else if (fits) {
      freeLatches.remove(payer);
    } else {
      freeLatches.put(payer, latches);
    }
    return null;
  }

  /** Such entries are small, and they make no new build. A retired one has its record. */
  private static boolean isOperatorsWord(Entry entry, Holding build) {
    return (Note.isLatch(entry) || Note.Kind.of(entry.label().routine()) == Note.Kind.TICKET)
        && (build.lastSequence() > 0 || StandIns.include(build.id().fingerprint()));
  }

  private static Refused full(String why) {
    return new Refused(Reason.FULL, why + "; retire a build to make room");
  }
}
