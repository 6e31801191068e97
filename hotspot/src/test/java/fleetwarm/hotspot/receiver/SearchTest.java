package fleetwarm.hotspot.receiver;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.claims.Ledger;
import fleetwarm.hotspot.claims.JvmClaims;
import fleetwarm.hotspot.install.MethodLookout;
import fleetwarm.hotspot.names.Routine;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.sharing.Observer;
import fleetwarm.sharing.Sharing;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.Objects;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Each test has classes of its own, which nothing else in this JVM loads. */
class SearchTest {
  private final World world = new World(new Vm(new Loaders()));
  private final MethodLookout unused = new MethodLookout();
  private final Search search = new Search(unused);
  private final Sharing<World> sharing =
      Sharing.start(
          Ledger.ofLastingClaims(world, new JvmClaims()),
          new Observer<>() {},
          new Sharing.Wiring(null, () -> {}),
          0);

  static final class Early {
    static void one() {}

    static void other() {}
  }

  static final class Maker {
    static IntSupplier make() {
      return () -> 1;
    }
  }

  static final class Forgotten {
    static void used() {}
  }

  @AfterEach
  void release() {
    world.vm.release();
  }

  @Test
  void method_isFoundOnceItsClassIsLoaded_andDueOnceItIsCalled() {
    int used = add("Latecomer.used()V");
    int idle = add("Latecomer.idle()V");
    add("Latecomer.gone()V");
    assertThat(search.look(sharing, world)).isZero();
    assertThat(due()).isEmpty();

    call(Latecomer::used);

    assertThat(due()).containsExactly(used);
    assertThat(due()).isEmpty();
    call(Latecomer::idle);
    assertThat(due()).containsExactly(idle);
  }

  @Test
  void routine_addedTwiceOrAfterItsClassWasFound_isDueOnce() {
    call(Early::one);
    call(Early::other);
    int one = add("SearchTest$Early.one()V");
    add("SearchTest$Early.one()V");
    assertThat(due()).containsExactly(one);

    int other = add("SearchTest$Early.other()V");

    assertThat(due()).containsExactly(other);
  }

  @Test
  void lambda_isFoundOnceItsSiteHasRun() throws IllegalAccessException {
    int lambda = add("SearchTest$Maker.make()Ljava/util/function/IntSupplier; @0 getAsInt()I");
    MethodHandles.lookup().ensureInitialized(Maker.class);
    assertThat(due()).isEmpty();

    call(() -> assertThat(Maker.make().getAsInt()).isOne());

    assertThat(search.look(sharing, world)).isZero();
    assertThat(due()).containsExactly(lambda);
  }

  @Test
  void clear_forgetsTheRoutinesButNotTheirLoaders() {
    add("SearchTest$Forgotten.used()V");

    search.clear();
    call(Forgotten::used);

    assertThat(due()).isEmpty();
    assertThat(search.knows("app")).isTrue();
    assertThat(search.knows("boot")).isFalse();
  }

  private int add(String member) {
    String text = SearchTest.class.getPackageName() + "." + member + " in app";
    int number = sharing.number(text);
    search.add(number, Objects.requireNonNull(Routine.parse(text)));
    return number;
  }

  private static void call(Runnable method) {
    for (int i = 0; i < 20; i++) {
      method.run();
    }
  }

  private List<Integer> due() {
    search.look(sharing, world);
    return IntStream.range(0, unused.look()).mapToObj(unused::number).toList();
  }
}
