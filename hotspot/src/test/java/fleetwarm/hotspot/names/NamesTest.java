package fleetwarm.hotspot.names;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.codec.MalformedException;
import fleetwarm.hotspot.Damage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

class NamesTest {
  private static final Name CART = new ClassName("app", "shop.Cart");
  private static final Name ADD = new MethodName(CART, "add", "(I)V");
  private static final Name ITEMS = new FieldOf(CART, "ITEMS", null);

  /** Every kind, and pairs that differ in one part only. */
  static final List<Name> NAMES =
      List.of(
          CART,
          new ClassName("boot", "shop.Cart"),
          new ClassName(ClassName.PRIMITIVE, "int"),
          new ArrayOf(CART),
          new ProxyOf("app", List.of(CART)),
          new ProxyOf("app", List.of(CART, CART)),
          new LambdaAt(ADD, 3),
          new LambdaAt(ADD, 4),
          new ClassOf(ITEMS),
          ADD,
          new MethodName(CART, "add", "(J)V"),
          new AtSite(AtSite.Linkage.APPENDIX, ADD, 3),
          new AtSite(AtSite.Linkage.CALLEE, ADD, 3),
          new TargetOf(ITEMS),
          new Literal(""),
          new Literal("half \ud83d"),
          new Literal("half \ud83e"),
          ITEMS,
          new FieldOf(CART, "ITEMS", ITEMS),
          new ElementOf(ITEMS, 300, true),
          new ElementOf(ITEMS, 300, false),
          new VmAddress("os::javaTimeNanos"),
          new Stub("allocate", List.of(new VmAddress("a")), new byte[] {1}),
          new Stub("allocate", List.of(new VmAddress("a")), new byte[] {2}));

  @ParameterizedTest(name = "{index}")
  @FieldSource("NAMES")
  void read_whatWasWritten_hasTheSameParts(Name name) {
    Name read = read(bytesOf(name));

    ByteWriter again = new ByteWriter();
    read.write(again);
    assertThat(again.toByteArray()).isEqualTo(name.encoded());
    assertThat(read).isExactlyInstanceOf(name.getClass()).hasToString(name.toString());
    assertThat(read.id()).isEqualTo(name.id());
  }

  @ParameterizedTest(name = "{index}")
  @FieldSource("NAMES")
  void read_damagedBytes_failsOnlyAsMalformed(Name name) {
    Damage.expectSurvived(bytesOf(name), NamesTest::read);
  }

  @Test
  void id_differsWheneverAPartDoes() {
    assertThat(NAMES).doesNotHaveDuplicates().extracting(Name::id).doesNotHaveDuplicates();
  }

  @Test
  void read_nestedWithoutEnd_isMalformed() {
    Name deep = CART;
    for (int i = 0; i < Names.MAX_DEPTH; i++) {
      deep = new ArrayOf(deep);
    }
    byte[] bytes = bytesOf(deep);
    Names names = new Names();

    assertThatThrownBy(() -> names.read(new ByteReader(bytes)))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("nest");
    assertThat(names.read(new ByteReader(bytesOf(ADD)))).isEqualTo(ADD);
  }

  private static byte[] bytesOf(Name name) {
    return name.writeTo(new ByteWriter()).toByteArray();
  }

  private static Name read(byte[] bytes) {
    return new Names().read(new ByteReader(bytes));
  }
}
