package fleetwarm.hotspot.memory;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.claims.Claim;
import fleetwarm.claims.Ledger;
import fleetwarm.claims.Verdict;
import fleetwarm.claims.Watch;
import fleetwarm.codec.ByteWriter;
import fleetwarm.protocol.Catalog;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Label;
import fleetwarm.protocol.PartChunk;
import fleetwarm.protocol.Segment;
import fleetwarm.protocol.SegmentReader;
import fleetwarm.protocol.SegmentWriter;
import fleetwarm.sharing.Candidate;
import fleetwarm.sharing.Draft;
import fleetwarm.sharing.Grade;
import fleetwarm.sharing.Inbox;
import fleetwarm.sharing.Installer;
import fleetwarm.sharing.Observer;
import fleetwarm.sharing.ReceivedOffer;
import fleetwarm.sharing.Sharing;
import fleetwarm.sharing.Transport;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a pack of 25,000 routines and 100,000 claims leaves on the heap. */
class LargePackTest implements Transport, Installer<Object> {
  private static final Hash BUILD = Hash.of(new byte[0]);
  private static final int ROUTINES = 25_000;
  private static final int OWN_CLAIMS = 4;

  private Inbox inbox;
  private int installs;

  @Test
  void pack_halfAtRestAndHalfUnwanted_holdsLessThanAMegabyteOfHeap() {
    boot(10); // Loads the classes.
    long before = liveBytes();

    Sharing<Object> sharing = boot(ROUTINES);

    assertThat(liveBytes() - before).isLessThan(1 << 20);
    Map<String, Number> statistics = new HashMap<>();
    sharing.addStatistics(statistics);
    assertThat(installs).isEqualTo(ROUTINES / 2);
    assertThat(statistics.get("claims_distinct").intValue()).isEqualTo(OWN_CLAIMS * installs);
    assertThat(statistics.get("entries_held_bytes").longValue()).isGreaterThan(25_000_000);
    sharing.shrink();
    sharing.addStatistics(statistics);
    assertThat(statistics.get("entries_held_bytes").longValue()).isZero();
  }

  private Sharing<Object> boot(int routines) {
    Sharing<Object> sharing =
        Sharing.start(
            Ledger.ofLastingClaims(new Object(), in -> new True(in.string())),
            new Observer<>() {},
            new Sharing.Wiring(this, () -> {}, new NativeMemory(), NativeMemory.BUDGET_BYTES),
            0);
    SegmentWriter writer = new SegmentWriter(BUILD);
    IntStream.range(0, routines).forEach(number -> write(writer, number));
    SegmentReader reader = new SegmentReader(BUILD, new Catalog(inbox.memory()), Long.MAX_VALUE);
    for (Segment segment : writer.flush()) {
      inbox.deliver(ReceivedOffer.listOf(reader.read(segment, /* lend= */ true)));
    }
    installs = 0;
    while (sharing.work(0)) {}
    for (int number = 0; number < routines; number += 2) {
      assertThat(sharing.want(number, this).fill()).isTrue();
      while (sharing.work(0)) {}
    }
    return sharing;
  }

  private static void write(SegmentWriter writer, int number) {
    String routine = "com/example/Service" + number + ".handle(Lcom/example/Request;)V";
    ByteWriter payload = new ByteWriter().u8(Grade.FULL).string(routine).raw(new byte[1_000]);
    Chunk code = Chunk.of(payload.toByteArray());
    List<byte[]> claims =
        IntStream.range(0, OWN_CLAIMS).mapToObj(i -> new True(i + routine).encoded()).toList();
    Chunk part = Chunk.of(PartChunk.encode(claims));
    writer.add(
        Entry.of(new Label(BUILD, routine, "", 0, 0), code.hash(), List.of(part.hash())),
        hash -> (hash.equals(code.hash()) ? code : part).bytes());
  }

  /** As the collection left it, so that what any thread allocates afterwards does not count. */
  private static long liveBytes() {
    System.gc();
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getType() == MemoryType.HEAP)
        .mapToLong(pool -> pool.getCollectionUsage().getUsed())
        .sum();
  }

  @Override
  public void start(Inbox started) {
    inbox = started;
  }

  @Override
  public Parcel publish(Draft draft, long notBeforeNs) {
    throw new AssertionError("nothing is compiled");
  }

  @Override
  public Outcome install(Candidate<Object> candidate) {
    assertThat(candidate.code().string()).contains("Service" + 2 * installs++ + ".");
    return Outcome.RESTING;
  }

  @Override
  public void discard() {
    throw new AssertionError("nothing breaks");
  }

  private static final class True extends Claim<Object> {
    private final String words;

    True(String words) {
      this.words = words;
    }

    @Override
    public Verdict check(Object world, Watch watch) {
      return Verdict.HOLDS;
    }

    @Override
    protected void write(ByteWriter out) {
      out.string(words);
    }

    @Override
    public String describe() {
      return words;
    }

    @Override
    public String observed(Object world) {
      return words;
    }
  }
}
