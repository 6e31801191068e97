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
 * Keeps {@link Ballot}s as the entries of a build of their own. So they are pulled, recovered and
 * read by the rules that guard entries against lost disks, old disks and twins.
 */
public final class BallotBox {
  /** It is under no quota, in no status and never retired. */
  public static final Hash BUILD = Hash.of("fleetwarm members".getBytes(US_ASCII));

  private static final BuildId ID = new BuildId(BUILD, 0);

  private final Store store;

  BallotBox(Store store) {
    this.store = store;
  }

  void cast(int generation, Ballot ballot) {
    ByteWriter out = new ByteWriter();
    ballot.write(out);
    Chunk chunk = Chunk.of(out.toByteArray());
    Entry entry =
        Entry.of(new Label(BUILD, routine(generation), "", 0, 0), chunk.hash(), List.of());
    store.recheck();
    if (!store.hasEntry(ID, entry.name())) {
      store.putChunk(ID, chunk);
      store.putEntries(ID, List.of(entry));
    }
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
