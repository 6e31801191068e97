package fleetwarm.lab.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.lab.instance.Sandbox;
import java.nio.file.Files;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A release is seeded from the last one's profiles, and is right whether those are or not. */
class InheritanceIT {
  private static final String TOTAL = "Till.total";
  private static final int PARTS = 80;

  /**
   * Enough for a seeder to hold C2. Its work grows with its facts, so the wait lasts until traffic
   * comes. The knocks keep C1 busy, without which the seeder would not look.
   */
  private static final String BULK =
      "public class Bulk { static int ping(int i) { return i % 2 == 0 ? 1 : Math.abs(i); }"
          + each(
              n ->
                  "static int p%d(int i) { while (i < 50000) i++; %s return i; }"
                      .formatted(n, "if (i == 7) i--;".repeat(200)))
          + each(n -> "static int knock%d(int i) { return i + 1; }".formatted(n))
          + ("static int boot(int i) {" + each("p%d(i);"::formatted) + "return i; }")
          + ("static int wake(int i) {" + each("knock%d(i);"::formatted) + "return i; } }");

  @Test
  void nextRelease_withTrueProfilesOrFalse_isSeededByAFewCallsAndRight() throws Exception {
    try (Stage stage = new Stage()) {
      String till = Stage.source("Till.java");
      Guest onTwoCores =
          stage
              .compile("first", till, BULK)
              .withFlags("-XX:ActiveProcessorCount=2", "-Xlog:jit+thread=debug:file=jit-%p.log");
      Jvm first = boot(onTwoCores, "till-1", "is profiling");
      first.call("Till.stockRarities", 1);
      first.call(TOTAL, 4 * Guest.HOT);
      assertThat(first.end().status()).isZero();
      assertThat(first.stat("profiles_inherited")).isZero();
      assertThat(
              Files.readString(stage.box.path("jit-" + first.running().process().pid() + ".log")))
          .contains("Added compiler thread C2 CompilerThread1");

      Guest second = stage.compile("second", Stage.otherForm(till), BULK);
      Jvm heir = inherit(second.withFlags("-Xlog:class+load:file=loaded-%p.log"), "till-2");
      assertThat(heir.stat("profiles_outdated")).isPositive();
      assertThat(
              Files.readString(stage.box.path("loaded-" + heir.running().process().pid() + ".log")))
          .contains("Till$Lamp")
          .doesNotContain("Heirloom", "ConcurrentSkipListSet");
      assertGetsCodeAndIsRight(second.withOptions("--name", "till-2"), TOTAL);

      stage.forge("Misleader", List.of(stage.cache, heir.fingerprint(), "Driver", "1", "till-2"));
      Guest third = stage.compile("third", till, BULK, "class Third {}");
      inherit(third, "till-3");
      // False receivers may be classes that no instance loads. This method has only branches.
      assertGetsCodeAndIsRight(third.withOptions("--name", "till-3"), "Till.discount");
    }
  }

  private static Jvm boot(Guest release, String name, String awaited) throws Exception {
    Jvm seeder = release.keepingApart("Bulk::knock*").withOptions("--name", name).seeder();
    seeder.awaitPublished("Bulk.ping");
    seeder.call("Bulk.boot", 1);
    seeder.call("Bulk.wake", Guest.HOT);
    Sandbox.await(() -> seeder.running().err().contains(awaited));
    return seeder;
  }

  /** With fewer calls than would get a method an entry in a first release. */
  private static Jvm inherit(Guest release, String name) throws Exception {
    Jvm heir = boot(release, name, "an earlier one has learnt");
    heir.call(TOTAL, 100);
    release.assertSameAsPlain(heir);
    assertThat(heir.stat("profiles_inherited")).as(heir.running().err()).isGreaterThan(5);
    return heir;
  }

  private static void assertGetsCodeAndIsRight(Guest release, String method) throws Exception {
    Jvm instance = release.instance();
    instance.call(method, Jvm.SETTLED);
    Sandbox.await(() -> instance.hasHadCachedCode(method));
    instance.call(method, Guest.HOT);
    instance.call(TOTAL, Guest.HOT);
    release.assertSameAsPlain(instance);
  }

  private static String each(IntFunction<String> part) {
    return IntStream.range(0, PARTS).mapToObj(part).collect(Collectors.joining("\n"));
  }
}
