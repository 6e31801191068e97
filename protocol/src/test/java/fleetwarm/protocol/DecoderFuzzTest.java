package fleetwarm.protocol;

import static fleetwarm.protocol.Samples.BUILD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import fleetwarm.codec.ByteWriter;
import fleetwarm.codec.MalformedException;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.zip.Deflater;
import org.junit.jupiter.api.Test;

/**
 * Damages valid messages at random. A decoder may accept one or throw {@link MalformedException},
 * nothing else, and what it allocates is measured. The heap is capped too, in this module's pom.
 */
class DecoderFuzzTest {
  private static final int ROUNDS = Integer.getInteger("fuzz.rounds", 20_000);
  private static final long SMALL_INPUT_ALLOWANCE = 1 << 20;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final Random random = new Random(1);
  private final Samples samples = new Samples();
  private final Entry entry = samples.entry("f", "code", "alpha,alps,beta", "gamma,alpha");
  private final List<Chunk> chunks = samples.chunks.values().stream().map(Chunk::of).toList();
  private final Member member = new Member(-5, 5, 2);

  @Test
  void decodeRequest_damaged_isRefusedCleanly() {
    for (Request request :
        List.of(
            new Request.Publish(BUILD, 2, List.of(entry), chunks),
            new Request.Follow(BUILD, "mix", new Cursor(-1, new byte[] {1, 2}), 500),
            new Request.Follow(
                BUILD, "", new Cursor(1, new byte[0], Variants.of(new long[] {-4, 9}, 2)), 0),
            new Request.FetchRoutine(BUILD, "f", "mix", 16),
            new Request.FetchName(BUILD, entry.name()),
            new Request.Report(BUILD, "mix", List.of(new Request.Outcome(-3, true))),
            new Request.Follow(BUILD, "", Cursor.START, 0, Census.WARM),
            new Request.Nearest(BUILD, Traits.parse("heap\t2 GB\n")),
            new Request.Bid(BUILD, "mix", -7, Stance.RUNNING, 40),
            new Request.TakeCensus(),
            new Request.ListFollowers(),
            new Request.AskPresence("pay", List.of(BUILD)),
            new Request.ListConfirmations(BUILD),
            new Request.Retire(Request.Retire.Step.HOLD, BUILD, 7, 3, -5, List.of(), true),
            new Request.Status(),
            new Request.AskSavings(),
            new Request.AskOutlook(BUILD, "apps", Traits.parse("heap\t2 GB\n")),
            new Request.Measure(
                BUILD,
                new Measurement(
                    -1,
                    Measurement.Group.CONTROL,
                    -2,
                    3,
                    4,
                    new Measurement.Window(5, 6, 7, true))),
            new Request.Retire(Request.Retire.Step.VOTE, BUILD, 7, 3, -5, List.of(1L, 9L)))) {
      byte[] valid = bytes(request::write);
      assertThat(bytes(Request.decode(valid)::write)).isEqualTo(valid);
      fuzz(valid, SMALL_INPUT_ALLOWANCE, Request::decode);
    }
  }

  @Test
  void decodeAnswer_damaged_isRefusedCleanly() {
    Savings.Estimate speed = new Savings.Estimate(0.9, 0.8, 0.95);
    for (Answer answer :
        List.of(
            Answer.Segments.revoked(Cursor.START),
            new Answer.Segments(new byte[] {1}, 1, 1, List.of()).after(2),
            new Confirmations(member, true, Map.of(-3L, 900L)),
            new Answer.Casting(Answer.Casting.Verdict.TAKEN, Answer.Casting.NO_REPORTS),
            new Answer.Refused(Answer.Reason.FULL, "full"),
            new Answer.Published(new Receipt(member, 1, List.of(), false), entry.parts()),
            new Answer.Retiring(
                new Receipt(member, 1, List.of(5L << 32, 7L), true),
                9,
                new NodeStatus.Build(BUILD, 1, 2, 3, 4, 5, BuildNotes.NONE)),
            new Answer.Segments(new byte[] {1}, 4, 60, List.of(new byte[Sealer.NONCE_BYTES])),
            new Answer.Found(List.of(entry), chunks, true),
            new Advice(),
            new Savings(
                List.of(
                    new Savings.Build(BUILD, 1, 0, 2, 3, null),
                    new Savings.Build(
                        BUILD,
                        9,
                        1,
                        8,
                        7,
                        new Savings.Figures(true, speed, speed, 1, -2, 3, 4, speed)))),
            new Outlook(member, true, false, "full"),
            new Answer.Nearest(BUILD, "v1", Traits.parse("heap\t2 GB\n")),
            new Presence(member, 9, List.of(new Presence.Cohort(BUILD, "apps", 4))),
            new Followers(
                member,
                List.of(new Followers.Follower(-7, new Followers.State(BUILD, Census.WARM), 3))),
            new Census(member, List.of(new Census.Group(BUILD, Census.WARM, 3))),
            new Answer.Acknowledged(member, 2))) {
      byte[] valid = bytes(answer::write);
      assertThat(bytes(Answer.decode(valid)::write)).isEqualTo(valid);
      fuzz(
          valid,
          SMALL_INPUT_ALLOWANCE,
          damaged -> {
            if (Answer.decode(damaged) instanceof Answer.Found found) {
              found.toReceived(BUILD).forEach(Samples::text);
            }
          });
    }
  }

  @Test
  void decodePart_damaged_isRefusedCleanly() {
    fuzz(samples.chunks.get(entry.parts().get(0)), SMALL_INPUT_ALLOWANCE, PartChunk::decode);
  }

  @Test
  void decodePart_prefixesThatExpandToGigabytes_isRefused() {
    ByteWriter bomb = new ByteWriter().unsigned(100_001).unsigned(0).bytes(new byte[60_000]);
    for (int i = 0; i < 100_000; i++) {
      bomb.unsigned(60_000).unsigned(0);
    }
    assertThatThrownBy(() -> PartChunk.decode(bomb.toByteArray())).hasMessageContaining("limit");
  }

  @Test
  void sizeOfPart_prefixesThatExpandToMegabytes_expandsNone() {
    byte[] chunk = PartChunk.encode(Collections.nCopies(1_000, new byte[2_000]));
    long expected = PartChunk.size(PartChunk.decode(chunk));

    long before = THREADS.getCurrentThreadAllocatedBytes();
    long size = PartChunk.decodedSize(chunk);
    long allocated = THREADS.getCurrentThreadAllocatedBytes() - before;

    assertThat(size).isEqualTo(expected);
    assertThat(allocated).isLessThan(SMALL_INPUT_ALLOWANCE);
    fuzz(samples.chunks.get(entry.parts().get(0)), SMALL_INPUT_ALLOWANCE, PartChunk::decodedSize);
  }

  @Test
  void readSegment_damagedAfterCompression_isRefusedCleanly() {
    long allowance = Limits.SEGMENT_BYTES + SMALL_INPUT_ALLOWANCE;
    fuzz(segment().encoded(), allowance, damaged -> readWhole(Segment.decode(damaged)));
  }

  @Test
  void readSegment_damagedBeforeCompression_yieldsOnlyIndexesThatResolve() {
    Segment.Inflated valid = segment().inflate(new byte[0]);
    byte[] claims = valid.claims().raw(valid.claimBytes());
    byte[] entries = valid.entries().raw(valid.entryBytes());
    fuzz(claims, SMALL_INPUT_ALLOWANCE, damaged -> readWhole(damaged, entries));
    fuzz(entries, SMALL_INPUT_ALLOWANCE, damaged -> readWhole(claims, damaged));
  }

  private Segment segment() {
    SegmentWriter writer = new SegmentWriter(BUILD);
    writer.add(entry, samples.chunks::get);
    writer.add(samples.entry("g", "more", "gamma,alpha", "delta"), samples.chunks::get);
    return writer.flush().get(0);
  }

  private static void readWhole(byte[] claims, byte[] entries) {
    byte[] plain = new ByteWriter().raw(claims).raw(entries).toByteArray();
    readWhole(Segment.of(BUILD, 0, 0, plain, claims.length, Deflater.NO_COMPRESSION));
  }

  private static void readWhole(Segment segment) {
    new SegmentReader(BUILD).read(segment).forEach(Samples::text);
  }

  private void fuzz(byte[] valid, long allowance, Consumer<byte[]> decoder) {
    decoder.accept(valid);
    int refused = 0;
    long mostAllocated = 0;
    for (int round = 0; round < ROUNDS; round++) {
      byte[] damaged = damage(valid);
      long before = THREADS.getCurrentThreadAllocatedBytes();
      try {
        decoder.accept(damaged);
      } catch (MalformedException expected) {
        refused++;
      }
      mostAllocated = Math.max(mostAllocated, THREADS.getCurrentThreadAllocatedBytes() - before);
    }
    assertThat(refused).isPositive();
    assertThat(mostAllocated).isLessThan(allowance);
  }

  private byte[] damage(byte[] valid) {
    byte[] bytes = valid.clone();
    for (int left = 1 + random.nextInt(3); left > 0 && bytes.length > 0; left--) {
      int at = random.nextInt(bytes.length);
      switch (random.nextInt(5)) {
        case 0 -> bytes = Arrays.copyOf(bytes, at);
        case 1 -> bytes[at] = (byte) random.nextInt();
        case 2 -> bytes[at] += (byte) (random.nextInt(5) - 2);
        case 3 -> bytes[at] ^= (byte) (1 << random.nextInt(8));
        default ->
            bytes =
                new ByteWriter()
                    .raw(bytes, 0, at)
                    .unsigned(random.nextLong() >>> random.nextInt(64))
                    .raw(bytes, at + 1, bytes.length - at - 1)
                    .toByteArray();
      }
    }
    return bytes;
  }

  private static byte[] bytes(Consumer<ByteWriter> message) {
    ByteWriter out = new ByteWriter();
    message.accept(out);
    return out.toByteArray();
  }
}
