package fleetwarm.node.cli;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Census;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Member;
import fleetwarm.protocol.NodeStatus.Build;
import fleetwarm.protocol.Roll;
import fleetwarm.protocol.Roll.Contact;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MusterTest {
  private static final Build BUILD =
      new Build(Hash.of(new byte[1]), 0, 1, 1, 0, 0, BuildNotes.NONE);

  /** Each word is of the same instance, and from a member of its own. */
  private static Muster of(Roll.Instance... words) {
    List<Roll> rolls =
        IntStream.range(0, words.length)
            .mapToObj(i -> new Roll(new Member(1, words.length, i), true, true, List.of(words[i])))
            .toList();
    Muster muster = new Muster();
    muster.take(BUILD, rolls, List.of(), 100);
    return muster;
  }

  private static Roll.Instance word(String state, long silentMs, Contact contact) {
    return new Roll.Instance(7, state, silentMs, contact, /* mayKeepCode= */ false);
  }

  @Test
  void doubts_aNodeHasLostAnInstance_namesIt() {
    Muster muster = of(word(Census.WARM, 200_000, Contact.LOST), word("", 300_000, Contact.GONE));
    assertThat(muster.doubts()).singleElement().asString().contains("1 'has fallen silent");
  }

  @Test
  void doubts_itHasSinceEndedAtAnotherNode_areNone() {
    Muster muster = of(word(Census.WARM, 200_000, Contact.LOST), word("", 9_000, Contact.GONE));
    assertThat(muster.doubts()).isEmpty();
    assertThat(muster.gone()).isEqualTo(1);
  }

  @Test
  void doubts_itHasSinceConfirmedAtAnotherNode_areNone() {
    Muster muster =
        of(word(Census.WARM, 200_000, Contact.LOST), word(Census.REVOKED, 0, Contact.CONNECTED));
    assertThat(muster.doubts()).isEmpty();
    assertThat(muster.dropped()).isEqualTo(1);
  }

  @Test
  void doubts_itWasLostAfterItsDrop_areNone() {
    assertThat(of(word(Census.REVOKED, 200_000, Contact.LOST)).doubts()).isEmpty();
  }
}
