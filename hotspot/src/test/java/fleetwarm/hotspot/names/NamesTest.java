package fleetwarm.hotspot.names;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.Damage;
import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.Vm;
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
          new TargetOf(ITEMS, TargetOf.ANY),
          new TargetOf(ITEMS, -1),
          new Literal(""),
          new Literal("half \ud83d"),
          new Literal("half \ud83e"),
          ITEMS,
          new FieldOf(CART, "ITEMS", ITEMS),
          new ElementOf(ITEMS, 300),
          new ElementOf(ITEMS, 301),
          new InLibrary(0x1234),
          new Stub("copy", 8, Stub.ANY_SIZE),
          new Stub("copy", 8, 64),
          new EntryPoint("new_instance", 16, false),
          new EntryPoint("new_instance", 16, true),
          new VmValue(VmValue.Kind.CARD_TABLE),
          new VmValue(VmValue.Kind.CLASS_BASE),
          new CopyEntry(),
          new FormOf(CART, "total()", "declaredFields.fieldAccessor.getter"),
          new FormOf(CART, "total()", "declaredFields.fieldAccessor.setter"),
          new Adapter(1, "(I)V"),
          new Adapter(2, "(I)V"));

  @Test
  void names_coverEveryKind() throws Exception {
    assertThat(NAMES.stream().map(name -> (int) name.encoded()[0]).distinct())
        .containsExactlyInAnyOrderElementsOf(Damage.kindsOf(Names.class));
  }

  @ParameterizedTest(name = "{index}")
  @FieldSource("NAMES")
  void decode_whatWasWritten_hasTheSameParts(Name name) {
    Name decoded = Names.decode(read(bytesOf(name)).encoded());

    assertThat(decoded).isExactlyInstanceOf(name.getClass()).hasToString(name.toString());
    assertThat(decoded.encoded()).isEqualTo(name.encoded());
    assertThat(read(bytesOf(name)).id()).isEqualTo(name.id());
  }

  @ParameterizedTest(name = "{index}")
  @FieldSource("NAMES")
  void read_damagedBytes_failsOnlyAsMalformed(Name name) {
    Damage.expectSurvived(bytesOf(name), bytes -> assertThat(read(bytes).toString()).isNotNull());
  }

  @Test
  void id_differsWheneverAPartDoes() {
    assertThat(NAMES).doesNotHaveDuplicates().extracting(Name::id).doesNotHaveDuplicates();
  }

  @Test
  void resolve_nestedWithoutEnd_findsNothing() {
    Name type = new ClassName(ClassName.PRIMITIVE, "int");
    Name deep = type;
    for (int i = 0; i < World.MAX_DEPTH; i++) {
      deep = new ArrayOf(deep);
    }
    World world = new World(new Vm(new Loaders()));

    assertThat(world.resolve(read(bytesOf(deep)))).isNull();
    assertThat(world.resolve(read(bytesOf(new ArrayOf(type))))).isEqualTo(int[].class);
  }

  private static byte[] bytesOf(Name name) {
    return name.writeTo(new ByteWriter()).toByteArray();
  }

  private static Name read(byte[] bytes) {
    return Name.read(new ByteReader(bytes));
  }
}
