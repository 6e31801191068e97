package fleetwarm.lab.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.app.tiering.Thresholds;
import fleetwarm.app.tiering.Tiering;
import fleetwarm.codec.MalformedException;
import fleetwarm.lab.fuzz.process.Outcome;
import fleetwarm.lab.fuzz.process.Pack;
import fleetwarm.lab.fuzz.process.Published;
import fleetwarm.lab.fuzz.process.Stress;
import fleetwarm.lab.fuzz.process.Stress.Compiles;
import fleetwarm.lab.fuzz.program.Program;
import fleetwarm.protocol.Hash;
import fleetwarm.runtime.ClassSource;
import fleetwarm.runtime.Guest;
import fleetwarm.runtime.Host;
import fleetwarm.runtime.Service;
import fleetwarm.sharing.Offer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What can go wrong between the optimizer, the cache and the gate. */
class GateTrapsTest {
  private final List<Runnable> compiles = new ArrayList<>();
  private Guest guest;
  private Tiering tiering;
  private Service service;

  @Test
  void gate_factChangesBetweenCompileAndInstall() {
    start(
        new Trap("static int rate = 1; static Object hot() { return 2 * rate; }")
            .program.classes("none"));
    warmUp("hot");
    compiles.forEach(Runnable::run);
    flip();
    tiering.work();

    assertThat(service.handle("hot")).isEqualTo("4");
    assertThat(tiering.statistics().get("compiled_locally").longValue()).isPositive();
  }

  @Test
  void gate_factChangesInTheMiddleOfACompile() {
    ClassSource classes =
        new Trap(
                """
                static int rate = 1;
                static class Unused {}
                static final Object[] nothing = {null};
                static Object hot() { return 10 * rate + (nothing[0] instanceof Unused ? 100 : 0) + rate; }
                """)
            .program.classes("none");
    List<String> loads = new ArrayList<>();
    start(
        new ClassSource() {
          /** The optimizer loads this class between its two questions about the flag. */
          @Override
          public byte[] buildClass(String name) {
            if (name.endsWith("Unused") && compiles.isEmpty()) {
              return null; // Or the initialization of the service would load it.
            } else if (name.endsWith("Unused") && loads.add(name)) {
              flip();
            }
            return classes.buildClass(name);
          }

          @Override
          public byte[] pluginClass(String name) {
            return null;
          }
        });
    warmUp("hot");
    compiles.forEach(Runnable::run);
    tiering.work();

    assertThat(loads).hasSize(1);
    assertThat(service.handle("hot")).isEqualTo("22");
  }

  @Test
  void gate_releasesEntriesThatWaitForAFailedInitializer() {
    Trap trap =
        new Trap(
            """
            static class Rates { static final int RATE = Integer.parseInt(System.getProperty("rate")); }
            static Object hot() { return Rates.RATE; }
            """);
    List<Offer> offers = Pack.offers(trap.publish("rate=3 hot*20").published());

    Outcome outcome = trap.reference("rate=x hot*5").check(Stress.calm(Compiles.NEVER), offers);

    assertThat(outcome.count("rejected")).isPositive();
    assertThat(outcome.count("waiting")).isZero();
  }

  /** Such a class counts as initialized from its loading on, so no event would end the wait. */
  @Test
  void gate_doesNotWaitForALibraryClassWithoutInitializer() {
    Trap trap =
        new Trap("static Object hot() { System.out.println(1); return Boolean.TRUE.hashCode(); }");
    List<Offer> offers = only("hot", trap.publish("hot*20"));

    Outcome outcome = trap.reference("hot*3").check(Stress.calm(Compiles.NEVER), offers);

    assertThat(outcome.count("installed_from_cache")).isOne();
  }

  /** Linking a lambda's site needs its interface, even if the site is on a rare path. */
  @Test
  void gate_entryThatCannotLinkBeforeAPluginIsLoaded_waitsAndThenGoesIn() {
    Trap trap =
        new Trap(
            """
            public interface Plugin__one { int fire(); }
            static final int[] hooked = {0};
            static Object hot() { if (hooked[0] > 0) { Plugin__one hook = () -> 1; return "hooked"; } return 3; }
            static Object hook() { return hooked[0] ^= 1; }
            """);
    List<Offer> offers =
        only(
            "hot",
            trap.reference("@one hook hot hook hot*120")
                .check(
                    new Stress(
                        new Thresholds(96, 17, 4, 64),
                        Compiles.AT_ONCE,
                        Stress.Exits.NOWHERE,
                        0,
                        0),
                    List.of()));

    Outcome young = trap.reference("@one hot*3").check(Stress.calm(Compiles.NEVER), offers);
    Outcome older =
        trap.reference("@one hot*3 hook hot*20").check(Stress.calm(Compiles.NEVER), offers);

    assertThat(young.count("rejected")).isZero();
    assertThat(young.count("waiting")).isOne();
    assertThat(older.count("installed_from_cache")).isOne();
  }

  /** After a failover, another node numbers the same claims differently. */
  @Test
  void gate_sameIndexesMeanOtherClaimsInAnotherPack() {
    Trap trap =
        new Trap(
            """
            static final int RATE = Integer.parseInt(System.getProperty("rate"));
            static Object first() { return RATE; }
            static Object second() { return -RATE; }
            """);
    List<Offer> offers = new ArrayList<>(only("first", trap.publish("rate=1 first*20")));
    offers.addAll(only("second", trap.publish("rate=2 second*20")));

    Outcome outcome =
        trap.reference("rate=1 first*3 second*3").check(Stress.calm(Compiles.NEVER), offers);

    assertThat(outcome.count("installed_from_cache")).isOne();
    assertThat(outcome.count("rejected")).isOne();
  }

  /** No claim tells these builds apart, so only the fingerprint stands in the way. */
  @Test
  void pack_ofABuildThatDiffersInOneDigitIsRefused() {
    Trap old = new Trap("static Object hot() { return 1; }");
    Pack pack = new Pack(Hash.of(new byte[] {1}), old.publish("hot*20").published());
    Reference consumer = new Trap("static Object hot() { return 2; }").reference("hot*5");

    assertThatThrownBy(
            () -> consumer.check(Stress.calm(Compiles.NEVER), pack.read(Hash.of(new byte[] {2}))))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("another build");
  }

  static List<Offer> only(String method, Outcome publisher) {
    List<Published> entries =
        publisher.published().stream()
            .filter(entry -> entry.name().contains("." + method + "("))
            .toList();
    assertThat(entries).isNotEmpty();
    return Pack.offers(entries);
  }

  private void start(ClassSource classes) {
    guest = new Guest(classes, new Host(Map.of(), Map.of(), System.out, System.err));
    tiering = Tiering.start(guest, Stress.QUICK, compiles::add, null, () -> {});
    service = guest.service(Program.SERVICE);
  }

  private void warmUp(String request) {
    while (compiles.isEmpty()) {
      service.handle(request);
    }
  }

  private void flip() {
    guest.machine().modules.require("a/Main").declaredField("rate").set(2, null);
  }
}
