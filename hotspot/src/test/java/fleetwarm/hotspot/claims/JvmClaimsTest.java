package fleetwarm.hotspot.claims;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.claims.Claim;
import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.Damage;
import fleetwarm.hotspot.names.ClassName;
import fleetwarm.hotspot.names.FieldOf;
import fleetwarm.hotspot.names.MethodName;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.names.World;
import fleetwarm.protocol.Hash;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

class JvmClaimsTest {
  private static final Name CART = new ClassName("app", "shop.Cart");
  private static final Name ITEMS = new FieldOf(CART, "ITEMS", null);
  private static final Hash DIGEST = Hash.parse("5e".repeat(Hash.BYTES));

  static final List<Claim<World>> CLAIMS =
      List.of(
          new ClassShape(CART, DIGEST),
          new ClassShape(CART, older(-1)),
          new ClassShape(CART, older(1)),
          new SameBytecode(new MethodName(CART, "add", "(I)V"), DIGEST),
          new SameBytecode(new MethodName(CART, "add", "(I)V"), older(Long.MIN_VALUE)),
          new Visible(CART, "my.Loader of Plugin", true),
          new Linked(CART),
          new Exported(CART, ITEMS),
          new Nestmates(CART, ITEMS),
          new Initialized(CART),
          new Present(CART),
          new ExactClass(ITEMS, CART),
          new ConstantValue(ITEMS, Long.MIN_VALUE),
          new ConstantValue(ITEMS, 0),
          new IsNull(ITEMS),
          new ArrayLength(ITEMS, 0),
          new Identity(ITEMS, CART),
          new SameText(ITEMS, DIGEST),
          new SameText(ITEMS, older(-1)),
          new DoubledStacks(),
          new NoMappedFile(),
          new CpuFeatures(-1, "AVX2"));

  private static ClaimedDigest older(long number) {
    return ClaimedDigest.read(new ByteReader(new ByteWriter().unsigned(number).toByteArray()));
  }

  @Test
  void digest_ofAnOlderRelease_matchesNoHashThatStartsWithIt() {
    assertThat(older(DIGEST.prefix()).is(DIGEST)).isFalse();
    assertThat(new ClaimedDigest(DIGEST).is(DIGEST)).isTrue();
  }

  @ParameterizedTest
  @FieldSource("CLAIMS")
  void read_whatWasWritten_isTheSameClaim(Claim<World> claim) {
    ByteReader in = new ByteReader(claim.encoded());

    assertThat(new JvmClaims().read(in))
        .isExactlyInstanceOf(claim.getClass())
        .isEqualTo(claim)
        .hasToString(claim.describe());
    assertThat(in.remaining()).isZero();
  }

  @ParameterizedTest
  @FieldSource("CLAIMS")
  void read_damagedBytes_failsOnlyAsMalformed(Claim<World> claim) {
    Damage.expectSurvived(
        claim.encoded(), bytes -> new JvmClaims().read(new ByteReader(bytes)).describe());
  }

  @Test
  void claims_coverEveryKind() throws Exception {
    assertThat(CLAIMS.stream().map(claim -> (int) claim.encoded()[0]).distinct())
        .containsExactlyInAnyOrderElementsOf(Damage.kindsOf(JvmClaims.class));
  }

  @Test
  void claimsThatDiffer_differInBytesAndWords() {
    assertThat(CLAIMS).doesNotHaveDuplicates().extracting(Claim::describe).doesNotHaveDuplicates();
  }
}
