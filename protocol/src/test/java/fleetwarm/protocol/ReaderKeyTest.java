package fleetwarm.protocol;

import static fleetwarm.protocol.Samples.BUILD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.codec.ByteWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReaderKeyTest {
  private static final Answer ACK = new Answer.Acknowledged(new Member(1, 3, 0), 0);
  private static final Request FOLLOW = new Request.Follow(BUILD, "", Cursor.START, 0);

  private final FleetKey fleet = FleetKey.generate();
  private final Sealer node = new Sealer(fleet.answeringReaders());
  private final Sealer reader = new Sealer(fleet.forReaders());

  /** Has the same key file as {@link #reader}. */
  private final Sealer otherReader = new Sealer(fleet.forReaders());

  @Test
  void follow_withAKeyFromAFile_opensTheAnswerAndItsSegments(@TempDir Path folder)
      throws Exception {
    Path file = folder.resolve("key");
    FleetKey.generate().and(fleet).forReaders().create(file);
    Files.writeString(file, "# edited\r\n" + Files.readString(file).replace("\n", "\r\n").strip());
    FleetKey key = FleetKey.read(file);
    Outgoing request = new Outgoing(new Sealer(key), 1, FOLLOW);

    List<byte[]> frames = pack(request, segment("good"));

    byte[] nonce = ((Answer.Segments) request.openAnswer(frames.get(0))).nonces().get(0);
    assertThat(request.openSegment(nonce, frames.get(1)).chain())
        .isEqualTo(segment("good").chain());
    assertThat(key.mayPublish()).isFalse();
    assertThat(fleet.mayPublish()).isTrue();
  }

  @Test
  void read_bothKindsOrHalfAReadersKey_isRefused(@TempDir Path folder) throws Exception {
    fleet.and(fleet.forReaders()).create(folder.resolve("both"));
    Files.writeString(folder.resolve("half"), "reader " + "0".repeat(64));

    assertThatThrownBy(() -> FleetKey.read(folder.resolve("both"))).hasMessageContaining("both");
    assertThatThrownBy(() -> FleetKey.read(folder.resolve("half"))).hasMessageContaining("twice");
  }

  @Test
  void request_toPublishOrRetire_doesNotOpen() {
    for (Request change :
        List.of(
            new Request.Publish(BUILD, 0, List.of(), List.of()),
            new Request.Retire(Request.Retire.Step.HOLD, BUILD, 7, 0, 1, List.of()))) {
      assertRefused(() -> new Incoming(node, new Outgoing(reader, 0, change).body()));
    }
  }

  @Test
  void peers_questionOrAnswerFromAReader_doesNotOpen() {
    byte[] question = Conversation.PEERS.sealQuestion(node, 0, new byte[1]);
    byte[] fromReader = Conversation.PEERS.sealQuestion(reader, 0, new byte[1]);
    // The same nonce under the reader's key makes the reader seal for the real question's context.
    byte[] lookalike = question.clone();
    System.arraycopy(fromReader, 5, lookalike, 5, 4);
    byte[] answer = Conversation.PEERS.sealAnswer(reader, lookalike, new byte[1]);

    assertRefused(() -> Conversation.PEERS.openQuestion(node, fromReader));
    assertRefused(() -> Conversation.PEERS.openAnswer(node, question, answer));
    assertThatThrownBy(() -> fleet.forReaders().answeringReaders()).hasMessageContaining("reader");
  }

  @Test
  void answer_madeByAnotherReader_doesNotOpen() {
    Outgoing request = new Outgoing(reader, 0, FOLLOW);
    ByteWriter forged = new ByteWriter();
    ACK.write(forged);
    byte[] shared =
        Conversation.CACHE.sealAnswer(otherReader, request.body(), forged.toByteArray());
    Sealer ownAnswers = otherReader.derived(0).own().answers();
    byte[] own = ownAnswers.seal(0, Hash.of(request.body()).bytes(), forged.toByteArray());

    assertRefused(() -> new Incoming(otherReader, request.body()));
    assertRefused(() -> request.openAnswer(shared));
    assertRefused(() -> request.openAnswer(own));
  }

  @Test
  void answer_toAnotherRequestOfTheSameReader_doesNotOpen() {
    byte[] earlier = new Incoming(node, new Outgoing(reader, 0, FOLLOW).body()).answer(ACK);

    assertRefused(() -> new Outgoing(reader, 0, FOLLOW).openAnswer(earlier));
  }

  @Test
  void segment_swappedByAnotherReaderUnderAValidTag_doesNotOpen() throws Exception {
    Outgoing request = new Outgoing(reader, 0, FOLLOW);
    byte[] real = pack(request, segment("good")).get(1);
    byte[] context = {Conversation.SEGMENT};
    byte[] forged = otherReader.seal(0, context, segment("evil").encoded());
    System.arraycopy(real, 9, forged, 9, Sealer.NONCE_BYTES);
    byte[] covered = new ByteWriter().raw(forged, 0, 9).raw(context).toByteArray();
    byte[] plain = segment("evil").encoded();
    new Xaes(otherReader.derived(0).secret)
        .cipher(forged, 9)
        .seal(Xaes.gcmNonce(forged, 9), covered, plain, forged, 9 + Sealer.NONCE_BYTES);

    assertThat(reader.open(context, forged)).as("by its tag alone").isEqualTo(plain);
    assertRefused(() -> request.openSegment(Sealer.nonce(real), forged));
  }

  @Test
  void request_withAPublicKeyOfSmallOrder_doesNotOpen() {
    ByteWriter out = new ByteWriter().raw(new byte[DerivedKey.BYTES]);
    FOLLOW.write(out);

    assertRefused(
        () -> new Incoming(node, Conversation.CACHE.sealQuestion(reader, 0, out.toByteArray())));
  }

  private List<byte[]> pack(Outgoing request, Segment segment) {
    return new Incoming(node, request.body())
        .answer(new byte[1], 1, 1, List.of(new SealedSegment(node, segment)));
  }

  private static Segment segment(String code) {
    Samples samples = new Samples();
    SegmentWriter writer = new SegmentWriter(BUILD);
    writer.add(samples.entry("f", code), samples.chunks::get);
    return writer.flush().get(0);
  }

  private static void assertRefused(ThrowingCallable opening) {
    assertThatThrownBy(opening).isInstanceOf(SealException.class);
  }
}
