package fleetwarm.node.replica;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.node.store.Store;
import java.util.List;
import java.util.random.RandomGenerator;

/** Keeps the {@link Incarnations} on the disk. Others are told only what is durable. */
final class Register {
  private static final String NOTE = "incarnations";

  private final Store store;
  private final RandomGenerator random;
  private final long lastOnDisk;
  private int self;
  private Incarnations latest;
  private Incarnations durable;

  /** Claims the next incarnation, in the store's next commit. */
  Register(Members members, boolean isFormed, Store store, RandomGenerator random) {
    this.self = members.self();
    this.store = store;
    this.random = random;
    byte[] saved = isFormed ? store.shelf().note(NOTE) : null;
    Incarnations before =
        saved == null
            ? Incarnations.none(members.count())
            : Incarnations.read(new ByteReader(saved));
    lastOnDisk = before.own();
    latest = before.atLeast(Incarnations.firstIn(members.seat())).next(self, random);
    durable = latest;
    write();
  }

  /**
   * Takes a seat, or leaves one, and forgets the others' incarnations as an empty disk would. No
   * member learns from a guest, so one that only a guest knew would unseat its member much later.
   */
  void move(Members members, long run) {
    self = members.self();
    Incarnations first =
        new Incarnations(latest.own(), List.of()).atLeast(Incarnations.firstIn(members.seat()));
    change(run == members.roster().newcomerRun() ? first : first.next(self, random));
  }

  long own() {
    return latest.own();
  }

  Incarnations durable() {
    return durable;
  }

  /** Whether some peer has had an answer from this very incarnation, and none from a later one. */
  boolean isKnown() {
    return latest.of(self) == latest.own();
  }

  /** Whether a later process than the one that sent this greeting has run under its name. */
  boolean isOutdated(Greeting greeting) {
    return greeting.incarnations().own() < latest.of(greeting.member());
  }

  /** Whether the sender claims a later incarnation than any call to its name has reached. */
  boolean isUnheardOf(Greeting caller) {
    return caller.incarnations().own() > latest.of(caller.member());
  }

  /** Takes note of who answered a call to a member's name. */
  void admit(Greeting reply) {
    change(latest.with(reply.member(), reply.incarnations().own()));
  }

  /** Whether the peer knows of a later process under this member's name. */
  boolean isOutbid(Greeting peer) {
    return peer.incarnations().of(self) > latest.own();
  }

  /** Whether the peer knows of another process under this member's name since this disk's last. */
  boolean showsAGap(Greeting peer) {
    long known = peer.incarnations().of(self);
    return known > lastOnDisk && known != latest.own();
  }

  /** Takes over all that the peer knows, and outbids any later process. */
  void learnFrom(Greeting peer) {
    Incarnations merged = latest.withAllKnownTo(peer.incarnations());
    change(isOutbid(peer) ? merged.next(self, random) : merged);
  }

  private void change(Incarnations next) {
    if (!next.equals(latest)) {
      latest = next;
      write();
      store.whenDurable(() -> durable = next);
    }
  }

  private void write() {
    ByteWriter out = new ByteWriter();
    latest.write(out);
    store.writeNote(NOTE, out.toByteArray());
  }
}
