package fleetwarm.node.replica;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.node.store.Store;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this node's votes and runoffs on the disk. Peers are told of each change once it is
 * durable.
 *
 * <p>Each run signs what it keeps. An earlier release does not, and acknowledges publishes in spite
 * of them. So after a run of one they are forgotten, as if with the disk.
 */
final class Stakes {
  private static final String VOTES = "votes";
  private static final String RUNOFFS = "runoffs";

  private final Store store;
  private final long run;
  private final Map<Long, Stake> latest = new LinkedHashMap<>();
  private final Map<Long, Stake> told = new LinkedHashMap<>();
  private final Map<Long, Runoff> runoffs = new LinkedHashMap<>();
  private List<Runoff> toldRunoffs;

  /** The attempts whose holds, or votes, are unbroken. See {@link Runoff#vouches}. */
  final Set<Long> unbroken = new HashSet<>();

  /** The current run must go to the disk in the same commit. */
  Stakes(Store store, Runs runs) {
    this.store = store;
    run = runs.current();
    resume(VOTES, runs).stakes().forEach(vote -> latest.put(vote.attempt(), vote));
    told.putAll(latest);
    toldRunoffs = resume(RUNOFFS, runs).runoffs();
    toldRunoffs.forEach(runoff -> runoffs.put(runoff.attempt(), runoff));
  }

  private Interests resume(String note, Runs runs) {
    byte[] saved = store.shelf().note(note);
    if (saved == null) {
      return Interests.NONE;
    }
    ByteReader in = new ByteReader(saved);
    Interests found = Interests.read(in);
    Interests kept = in.remaining() == 0 || runs.follows(in.unsigned()) ? found : Interests.NONE;
    if (!found.equals(Interests.NONE)) {
      writeNote(note, kept);
    }
    return kept;
  }

  List<Stake> all() {
    return List.copyOf(latest.values());
  }

  /** The open ones. */
  List<Runoff> runoffs() {
    return List.copyOf(runoffs.values());
  }

  Interests told() {
    Map<Long, Runoff> scores = new LinkedHashMap<>();
    toldRunoffs.forEach(runoff -> scores.put(runoff.attempt(), runoff));
    for (Stake stake : told.values()) {
      if (stake.isVote() && unbroken.contains(stake.attempt())) {
        Runoff score = scores.getOrDefault(stake.attempt(), Runoff.unopened(stake));
        scores.put(stake.attempt(), score.vouching(true));
      }
    }
    return new Interests(List.copyOf(told.values()), List.copyOf(scores.values()));
  }

  @Nullable Runoff runoffOf(long attempt) {
    return runoffs.get(attempt);
  }

  /** Takes over whichever of its counts are higher. */
  void raise(Runoff heard) {
    Runoff own = runoffs.get(heard.attempt());
    Runoff raised = own == null ? heard.vouching(false) : own.atLeast(heard.drop(), heard.keep());
    if (!raised.equals(own)) {
      runoffs.put(raised.attempt(), raised);
      writeRunoffs();
    }
  }

  /** An outcome that was stored before this shows in the log before the runoff is gone. */
  void close(Runoff runoff) {
    runoffs.remove(runoff.attempt());
    writeRunoffs();
  }

  private void writeRunoffs() {
    List<Runoff> written = runoffs();
    writeNote(RUNOFFS, new Interests(List.of(), written));
    store.whenDurable(() -> toldRunoffs = written);
  }

  @Nullable Stake of(long attempt) {
    return latest.get(attempt);
  }

  void put(Stake stake) {
    latest.put(stake.attempt(), stake);
    told.put(stake.attempt(), stake.asHold());
    if (stake.isVote()) {
      write(() -> told.replace(stake.attempt(), stake));
    }
  }

  /** Whether peers may have heard that this is a vote. */
  boolean isTold(Stake vote) {
    return vote.equals(told.get(vote.attempt()));
  }

  /** Tells of its end at once, though the disk may hang. Its build's epoch must not have ended. */
  void withdraw(Stake untold) {
    told.remove(untold.attempt());
  }

  /** An epoch that was raised before this shows in the log before the stake is gone. */
  void remove(Stake stake) {
    latest.remove(stake.attempt());
    unbroken.remove(stake.attempt());
    Runnable forget = () -> told.remove(stake.attempt());
    if (stake.isVote()) {
      write(forget);
    } else {
      store.whenDurable(forget);
    }
  }

  private void write(Runnable whenDurable) {
    List<Stake> votes = latest.values().stream().filter(Stake::isVote).toList();
    writeNote(VOTES, new Interests(votes, List.of()));
    store.whenDurable(whenDurable);
  }

  private void writeNote(String note, Interests interests) {
    ByteWriter out = new ByteWriter();
    interests.write(out);
    store.writeNote(note, out.unsigned(run).toByteArray());
  }
}
