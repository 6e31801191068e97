package fleetwarm.node.replica;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Shelf;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Ballot;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Label;
import java.util.List;

/**
 * Keeps {@link Ballot}s and the verdicts of runoffs as the entries of a build of their own. So they
 * are pulled, recovered and read by the rules that guard entries against lost disks, old disks and
 * twins.
 */
public final class BallotBox {
  /** It is under no quota, in no status and never retired. */
  public static final Hash BUILD = Hash.of("fleetwarm members".getBytes(US_ASCII));

  private static final BuildId ID = new BuildId(BUILD, 0);
  private static final String SPARED = "failed retire";

  private final Store store;

  BallotBox(Store store) {
    this.store = store;
  }

  void cast(int generation, Ballot ballot) {
    ByteWriter out = new ByteWriter();
    ballot.write(out);
    store.recheck();
    put(routine(generation), Chunk.of(out.toByteArray()));
  }

  /** Stores that the attempt has lost its {@link Runoff}. */
  void spare(long attempt) {
    put(SPARED, verdict(attempt));
  }

  boolean hasSpared(long attempt) {
    return store.hasEntry(ID, entry(SPARED, verdict(attempt)).name());
  }

  private static Chunk verdict(long attempt) {
    return Chunk.of(new ByteWriter().unsigned(attempt).toByteArray());
  }

  private void put(String routine, Chunk chunk) {
    store.putChunk(ID, chunk);
    store.putEntries(ID, List.of(entry(routine, chunk)));
  }

  private static Entry entry(String routine, Chunk chunk) {
    return Entry.of(new Label(BUILD, routine, "", 0, 0), chunk.hash(), List.of());
  }

  /** The durable ballots that were cast in a generation, to choose the next. */
  List<Ballot> of(int generation) {
    Shelf shelf = store.shelf();
    return shelf.names(ID).stream()
        .map(name -> requireNonNull(shelf.entry(ID, name)))
        .filter(entry -> entry.label().routine().equals(routine(generation)))
        .map(entry -> Ballot.read(new ByteReader(requireNonNull(shelf.chunk(ID, entry.code())))))
        .toList();
  }

  private static String routine(int generation) {
    return "generation " + generation;
  }
}
