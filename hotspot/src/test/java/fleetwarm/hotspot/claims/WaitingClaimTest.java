package fleetwarm.hotspot.claims;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.claims.ClaimTree;
import fleetwarm.claims.Ledger;
import fleetwarm.claims.Listener;
import fleetwarm.claims.Ticket;
import fleetwarm.claims.Verdict;
import fleetwarm.hotspot.names.ClassName;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.Vm;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Each test awaits a class of its own, which nothing else in this JVM loads. */
class WaitingClaimTest {
  private final long startNs = System.nanoTime();
  private final World world = new World(new Vm(new Loaders()));
  private final Ledger<World> ledger = Ledger.ofLastingClaims(world, new JvmClaims());

  /** JUnit loads a test's nested classes, but not its local ones. */
  @Test
  void lackingClass_isNotPolledFor_andEndsTheWaitAtTheNextLook() throws Exception {
    @SuppressWarnings("unused") // It is loaded by its name.
    class Late {}
    Ticket<World> ticket = submit(new Present(local("Late")));
    world.awaited.look(startNs);

    load("Late");
    poll();
    assertThat(ticket.verdict()).isEqualTo(Verdict.NOT_YET);
    world.awaited.look(startNs);

    assertThat(ticket.verdict()).isEqualTo(Verdict.HOLDS);
  }

  @Test
  void classThatHasCome_butIsNotInitialized_isPolledFor() throws Exception {
    @SuppressWarnings("unused") // It is loaded by its name.
    class Idle {}
    Ticket<World> ticket = submit(new Initialized(local("Idle")));
    Class<?> idle = load("Idle");
    world.awaited.look(startNs);
    assertThat(ticket.verdict()).isEqualTo(Verdict.NOT_YET);

    Class.forName(idle.getName());
    poll();

    assertThat(ticket.verdict()).isEqualTo(Verdict.HOLDS);
  }

  @Test
  void sweep_endsAWaitWhoseArrivalNoLookHasSeen() throws Exception {
    @SuppressWarnings("unused") // It is loaded by its name.
    class Missed {}
    Ticket<World> ticket = submit(new Present(local("Missed")));
    load("Missed");

    world.awaited.sweep.changed();

    assertThat(ticket.verdict()).isEqualTo(Verdict.HOLDS);
  }

  @AfterEach
  void release() {
    world.vm.release();
  }

  private void poll() {
    world.progress.changed();
    world.slowProgress.changed();
  }

  private Ticket<World> submit(NameClaim claim) {
    ClaimTree<World> claims = new ClaimTree<>();
    claims.add(claim);
    Ticket<World> ticket = ledger.submit(claims.seal(), new Deaf());
    assertThat(ticket.verdict()).isEqualTo(Verdict.NOT_YET);
    return ticket;
  }

  private static Name local(String name) {
    return new ClassName("app", WaitingClaimTest.class.getName() + "$1" + name);
  }

  private static Class<?> load(String name) throws ClassNotFoundException {
    return Class.forName(local(name).toString(), false, WaitingClaimTest.class.getClassLoader());
  }

  private static final class Deaf implements Listener {
    @Override
    public void holds() {}

    @Override
    public void broken() {}
  }
}
