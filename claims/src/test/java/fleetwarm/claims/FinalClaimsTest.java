package fleetwarm.claims;

import static fleetwarm.claims.Verdict.BROKEN;
import static fleetwarm.claims.Verdict.HOLDS;
import static fleetwarm.claims.Verdict.NOT_YET;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.claims.Switches.On;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Claims that cannot break once they hold: by watching nothing, or in a ledger of lasting ones. */
class FinalClaimsTest {
  private final Switches world = new Switches(100, HOLDS);
  private final Ledger<Switches> lasting = Ledger.ofLastingClaims(world, world);
  private final Ledger.Table table = lasting.open(world);
  private final Heard heard = new Heard();

  @Test
  void isFinal_onlyOnceNoClaimWatchesAFact() {
    Ledger<Switches> ledger = new Ledger<>(world, world);
    Ledger.Table own = ledger.open(world);
    Ticket<Switches> watching = ledger.submit(own, new int[] {world.addPart(0)}, heard);
    world.staysOn = true;
    world.set(2, NOT_YET);
    Ticket<Switches> waiting = ledger.submit(own, new int[] {world.addPart(1, 2)}, heard);
    assertThat(waiting.isFinal()).isFalse();

    world.set(2, HOLDS);

    assertThat(watching.isFinal()).isFalse();
    assertThat(waiting.isFinal()).isTrue();
    assertThat(waiting.book.knownPart(1)).isSameAs(Part.FINAL);
    assertThat(waiting.claims()).containsExactly(new On(1, 1), new On(2, 2));
    assertThat(waiting.claimCount()).isEqualTo(2);
  }

  @Test
  void submit_lasting_checksNothingBehindTheClaimThatItWaitsFor() {
    world.set(1, NOT_YET);
    world.set(4, NOT_YET);
    Ticket<Switches> ticket = submit(world.addPart(0, 1, 2), world.addPart(3, 4, 5));
    assertThat(lasting.distinctClaims()).isEqualTo(2);
    assertThat(ticket.blocker()).isEqualTo(new On(1, 1));

    world.set(1, HOLDS);
    assertThat(lasting.distinctClaims()).isEqualTo(5);
    assertThat(ticket.blocker()).isEqualTo(new On(4, 4));
    assertThat(heard.verdicts).isEmpty();

    world.set(4, HOLDS);
    assertThat(heard.verdicts).containsExactly(HOLDS);
    assertThat(ticket.isFinal()).isTrue();
  }

  @Test
  void changed_lastingWithAFalseClaimFurtherOn_breaksWhenThatIsReached() {
    world.set(0, NOT_YET);
    world.set(2, BROKEN);
    Ticket<Switches> ticket = submit(world.addPart(0), world.addPart(1, 2, 3));

    world.set(0, HOLDS);

    assertThat(heard.verdicts).containsExactly(BROKEN);
    assertThat(ticket.broken()).containsExactly(new On(2, 2));
    assertThat(lasting.distinctClaims()).isEqualTo(3);
  }

  @Test
  void changed_lastingWithABadIndexFurtherOn_isMalformed() {
    world.set(0, NOT_YET);
    int bad = world.addPart(0, Integer.MAX_VALUE);
    List<Ticket<Switches>> tickets = List.of(submit(bad), submit(world.addPart(0), -1));

    world.set(0, HOLDS);

    assertThat(heard.verdicts).containsExactly(BROKEN, BROKEN);
    assertThat(tickets).allMatch(Ticket::malformed);
    assertThat(submit(bad).malformed()).isTrue();
  }

  @Test
  void ledger_lastingInRandomHistories_saysWhatTheFirstClaimThatDoesNotHoldSays() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      Switches switches = new Switches(40, NOT_YET);
      Ledger<Switches> ledger = Ledger.ofLastingClaims(switches, switches);
      Ledger.Table own = ledger.open(switches);
      List<Ticket<Switches>> tickets = new ArrayList<>();
      List<Heard> listeners = new ArrayList<>();
      for (int step = 0; step < 150; step++) {
        int index = random.nextInt(40);
        if (random.nextBoolean()) {
          switches.addPart(random.ints(random.nextInt(5), 0, 40).toArray());
          int[] parts = random.ints(random.nextInt(4), 0, switches.parts.size()).toArray();
          Heard listener = new Heard();
          tickets.add(ledger.submit(own, parts, listener));
          listener.verdicts.add(tickets.get(tickets.size() - 1).verdict());
          listeners.add(listener);
        } else if (switches.positions[index] == NOT_YET) {
          switches.set(index, random.nextInt(12) == 0 ? BROKEN : HOLDS);
        }
        for (int i = 0; i < tickets.size(); i++) {
          audit(switches, tickets.get(i), listeners.get(i).verdicts, seed);
        }
      }
    }
  }

  /** A false claim further on may be known early, from another ticket. */
  private static void audit(Switches world, Ticket<Switches> ticket, List<Verdict> told, int seed) {
    List<Verdict> failing =
        Arrays.stream(ticket.partIndexes)
            .flatMap(part -> Arrays.stream(world.part(part)))
            .mapToObj(claim -> world.positions[claim])
            .filter(verdict -> verdict != HOLDS)
            .toList();
    Verdict verdict = ticket.verdict();
    boolean right =
        failing.isEmpty()
            ? verdict == HOLDS
            : verdict == failing.get(0) || (verdict == BROKEN && failing.contains(BROKEN));
    if (!right || told.size() > 2 || told.get(told.size() - 1) != verdict) {
      throw new AssertionError("seed " + seed + ": " + verdict + ", told " + told + ", " + failing);
    }
  }

  private Ticket<Switches> submit(int... parts) {
    return lasting.submit(table, parts, heard);
  }

  private static final class Heard implements Listener {
    final List<Verdict> verdicts = new ArrayList<>();

    @Override
    public void holds() {
      verdicts.add(HOLDS);
    }

    @Override
    public void broken() {
      verdicts.add(BROKEN);
    }
  }
}
