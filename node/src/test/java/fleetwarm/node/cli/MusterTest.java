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
    return of(List.of(), 100, words);
  }

  private static Muster of(List<String> ended, long askedAtMs, Roll.Instance... words) {
    List<Roll> rolls =
        IntStream.range(0, words.length)
            .mapToObj(i -> new Roll(new Member(1, words.length, i), true, true, List.of(words[i])))
            .toList();
    Muster muster = new Muster(ended);
    muster.take(BUILD, rolls, List.of(), askedAtMs);
    return muster;
  }

  private static Roll.Instance word(String state, long silentMs, Contact contact) {
    return new Roll.Instance(7, state, silentMs, contact, /* mayKeepCode= */ false, "", 0);
  }

  private static Roll.Instance from(String host, long silentMs, Contact contact) {
    return new Roll.Instance(7, Census.WARM, silentMs, contact, /* mayKeepCode= */ false, host, 0);
  }

  @Test
  void doubts_aSilentInstance_endOnlyWithItsOwnHost() {
    Roll.Instance lost = from("fd00:0:0:0:0:0:0:7", 200_000, Contact.LOST);

    assertThat(of(List.of("fd00::8"), 100, lost).doubts())
        .last()
        .asString()
        .endsWith("--ended fd00::7");
    assertThat(of(List.of("fd00::7"), 100, lost).doubts()).isEmpty();
  }

  @Test
  void doubts_aHostIsWronglyCalledEnded_waitForItsInstanceAndCountIt() {
    List<String> ended = List.of("10.0.0.7");

    assertThat(of(ended, 100, from("10.0.0.7", 9_000, Contact.CONNECTED)).expectsReturns())
        .isTrue();
    assertThat(of(ended, 4_000, from("10.0.0.7", 10, Contact.CONNECTED)).instances()).isEqualTo(1);
  }

  @Test
  void doubts_aLaterRoundDatesTheWordEarlier_takeItsContact() {
    Muster muster = of(from("10.0.0.7", 1_000, Contact.HUNG_UP));
    Roll later =
        new Roll(new Member(1, 1, 0), true, true, List.of(from("10.0.0.7", 5_020, Contact.LOST)));

    muster.beginRound();
    muster.take(BUILD, List.of(later), List.of(), 4_100);

    assertThat(muster.instances()).isEqualTo(1);
  }

  @Test
  void doubts_aPollFollowsTheGoodbye_areNone() {
    assertThat(of(word(Census.ENDING, 9_000, Contact.GONE), word("", 5_000, Contact.LOST)).doubts())
        .isEmpty();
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
