package fleetwarm.hotspot.receiver;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.claims.Ledger;
import fleetwarm.hotspot.claims.JvmClaims;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.race.Copy;
import fleetwarm.hotspot.race.OneEntryCache;
import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.sharing.Candidate;
import fleetwarm.sharing.Draft;
import fleetwarm.sharing.Grade;
import fleetwarm.sharing.Installer;
import fleetwarm.sharing.Observer;
import fleetwarm.sharing.Sharing;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The method never has the code that it is watched for, so each look finds that lost. */
class LossesTest implements Installer<World> {
  private static final int COMPILE_ID = Integer.MAX_VALUE;
  private static final long LONG_NS = 60_000_000_000L;

  private final World world = new World(new Vm(new Loaders()));
  private final Totals totals = new Totals();
  private final Losses losses = new Losses(totals);
  private final Draft entry =
      new Draft(Copy.ROUTINE, 0, Grade.FULL, new OneEntryCache.Held(new byte[1], List.of()));
  private final Sharing<World> sharing =
      Sharing.start(
          Ledger.ofLastingClaims(world, new JvmClaims()),
          new Observer<>() {},
          new Sharing.Wiring(new OneEntryCache(entry), () -> {}),
          0);
  private final int number = sharing.number(Copy.ROUTINE);
  private final Copy copy = new Copy();
  private final VmMethod method = Objects.requireNonNull(world.vm.methodWith(copy.methodId()));
  private long nowNs = System.nanoTime();

  LossesTest() throws Exception {}

  @AfterEach
  void release() {
    world.vm.release();
  }

  @Test
  void lostCode_mayReturn_andItsMethodMayBeInlinedMeanwhile() {
    rest();
    assertThat(method.hasFlags(VmMethod.DONT_INLINE)).isTrue();

    assertThat(lose(/* starting= */ false)).singleElement().matches(slot -> slot.number == number);

    assertThat(method.hasFlags(VmMethod.DONT_INLINE)).isFalse();
    assertThat(sharing.isResting(number)).isFalse();
    assertThat(sharing.hasEntries(number)).isTrue();
    assertThat(lose(/* starting= */ false)).isEmpty();
  }

  @Test
  void methodThatWasKeptFromInlining_staysSo() {
    method.addFlags(VmMethod.DONT_INLINE);
    rest();

    assertThat(lose(/* starting= */ false)).hasSize(1);

    assertThat(method.hasFlags(VmMethod.DONT_INLINE)).isTrue();
  }

  @Test
  void secondLoss_sitsOutAWhile() {
    rest();
    assertThat(lose(/* starting= */ true)).hasSize(1);
    rest();

    losses.look(/* starting= */ true, nowNs);

    assertThat(broughtBack()).isEmpty();
    nowNs += LONG_NS;
    assertThat(broughtBack()).hasSize(1);
  }

  @Test
  void lossesDuringTheStart_areFree_andLaterOnesUseUpItsChances() {
    for (int i = 0; i < 100; i++) {
      rest();
      assertThat(lose(/* starting= */ true)).hasSize(1);
    }
    assertThat(totals.wrongGuesses).isZero();

    for (int i = 0; i < 100 && sharing.hasEntries(number); i++) {
      rest();
      assertThat(lose(/* starting= */ false)).hasSize(1);
    }

    assertThat(sharing.hasEntries(number)).isFalse();
    assertThat(totals.wrongGuesses).isOne();
    assertThat(totals.lost).isBetween(102L, 110L);
  }

  @Test
  void lossInAnOlderLoader_leavesTheRoutineAtRest() {
    rest();

    losses.forget(number);

    assertThat(lose(/* starting= */ false)).isEmpty();
    assertThat(sharing.isResting(number)).isTrue();
  }

  private List<MethodSlot> lose(boolean starting) {
    losses.look(starting, nowNs);
    nowNs += LONG_NS;
    return broughtBack();
  }

  private List<MethodSlot> broughtBack() {
    List<MethodSlot> wanted = new ArrayList<>();
    losses.bringBack(sharing, world, nowNs, wanted);
    return wanted;
  }

  private void rest() {
    sharing.unwant(number);
    sharing.want(number, this);
    while (sharing.hasWork()) {
      sharing.work(0);
    }
    assertThat(sharing.isResting(number)).isTrue();
    losses.watch(number, copy.methodId(), /* name= */ 1, method, COMPILE_ID);
  }

  @Override
  public Outcome install(Candidate<World> candidate) {
    return Outcome.RESTING;
  }

  @Override
  public void discard() {}
}
