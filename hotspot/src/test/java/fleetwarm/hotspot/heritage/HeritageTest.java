package fleetwarm.hotspot.heritage;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.Damage;
import fleetwarm.hotspot.heritage.Heritage.Age;
import fleetwarm.hotspot.heritage.Heritage.Hidden;
import fleetwarm.hotspot.names.ClassName;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeritageTest {
  private static final Site CALL =
      new Site(7, 1, 3, new int[] {2}, new int[] {1, 512, 0, 64}, new int[] {9, 2});
  private static final Site HANDLER = new Site(20, 2, 0, new int[0], new int[0], new int[0]);
  private static final MethodProfile ADD =
      new MethodProfile(
          0,
          -5,
          77,
          1024,
          16,
          900,
          new int[] {0},
          new int[] {3, 1},
          List.of(CALL),
          List.of(HANDLER));
  private static final List<ContextProfile> CONTEXTS =
      List.of(
          new ContextProfile(ContextProfile.ROOT, 0, 7, 2, new int[] {1, 512, 0, 64}),
          new ContextProfile(0, 0, 300, 0, new int[] {0, 64}));
  private static final byte[] BYTES = encode(CONTEXTS);

  private static byte[] encode(List<ContextProfile> contexts) {
    return Heritage.encode(
        new Age(1_000, 2),
        List.of(new ClassName("app", "Cart"), new ClassName("app", "Item")),
        List.of(new Hidden(1, "RATE")),
        1,
        List.of(ADD.encode()),
        contexts);
  }

  @Test
  void read_ofAReleaseWithoutContexts_hasNone() {
    byte[] withTheirCount = encode(List.of());
    withTheirCount[0] = 1; // The version.
    Heritage read = new Heritage(Arrays.copyOf(withTheirCount, withTheirCount.length - 1));

    assertThat(read.profile(0)).usingRecursiveComparison().isEqualTo(ADD);
    assertThat(read.contexts()).isEmpty();
  }

  @Test
  void encode_andRead_givesTheSame() {
    Heritage read = new Heritage(BYTES);

    assertThat(read.profile(0)).usingRecursiveComparison().isEqualTo(ADD);
    assertThat(read.name(1)).isEqualTo(new ClassName("app", "Item"));
    assertThat(read.hidden).containsExactly(new Hidden(1, "RATE"));
    assertThat(read.contexts()).usingRecursiveComparison().isEqualTo(CONTEXTS);
    assertThat(read.age).isEqualTo(new Age(1_000, 2));
  }

  @Test
  void read_damaged_isMalformedOrLeadsOnlyToWhatIsThere() {
    Damage.expectSurvived(
        BYTES,
        bytes -> {
          Heritage read = new Heritage(bytes);
          read.hidden.forEach(field -> assertThat(field.holder()).isLessThan(read.classes()));
          for (int i = 0; i < read.methods(); i++) {
            MethodProfile old = read.profile(i);
            assertThat(read.name(old.holder())).isNotNull();
            for (int inlined : read.inlined(i)) {
              assertThat(read.holder(inlined)).isLessThan(read.classes());
            }
            old.sites().forEach(site -> assertThat(site.total()).isNotNegative());
          }
          List<ContextProfile> contexts = read.contexts();
          for (int i = 0; i < contexts.size(); i++) {
            assertThat(contexts.get(i).parent()).isBetween(ContextProfile.ROOT, i - 1);
            assertThat(contexts.get(i).method()).isLessThan(read.methods());
          }
        });
  }

  @Test
  void counts_handedOnAgainAndAgain_areRoundedOnlyOnceAndNeverToZero() {
    assertThat(handedOn(0)).isZero();
    for (long count = 1; count < 1 << 29; count += count / 7 + 1) {
      int rounded = handedOn(count);
      assertThat((double) rounded / count).isBetween(0.8, 1.25);
      assertThat(handedOn(rounded)).isEqualTo(rounded);
    }
  }

  @Test
  void age_byReleasesOrByDays_isOverInTheEnd() {
    assertThat(new Age(0, 4).isOver(89 * 86_400)).isFalse();
    assertThat(new Age(0, 5).isOver(0)).isTrue();
    assertThat(new Age(0, 0).isOver(91 * 86_400)).isTrue();
  }

  private static int handedOn(long count) {
    ByteWriter out = new ByteWriter();
    Counts.write(out, count);
    return Counts.read(new ByteReader(out.toByteArray()));
  }
}
