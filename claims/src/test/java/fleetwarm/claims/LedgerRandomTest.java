package fleetwarm.claims;

import static fleetwarm.claims.Verdict.BROKEN;
import static fleetwarm.claims.Verdict.HOLDS;
import static fleetwarm.claims.Verdict.NOT_YET;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.claims.Switches.On;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** After every step of a random history, compares the ledger with checking claim by claim. */
class LedgerRandomTest {
  @Test
  void ledger_randomHistories_agreesWithAPlainChecker() {
    Set<Verdict> announced = EnumSet.noneOf(Verdict.class);
    for (int seed = 0; seed < Integer.getInteger("histories", 400); seed++) {
      History history = new History(seed, announced);
      for (int step = 0; step < 200; step++) {
        history.step();
        history.audit("seed " + seed + ", step " + step);
      }
    }
    assertThat(announced).containsExactly(HOLDS, BROKEN);
  }

  private static final class History {
    private final Random random;
    private final Set<Verdict> announced;
    private final Switches world;
    private final Ledger<Switches> ledger;
    private final List<Ledger.Table> tables;
    private final List<Holder> holders = new ArrayList<>();
    private final List<On> claims = new ArrayList<>();

    /** The switches in play. Some histories spread them out, so that signatures collide. */
    private final int[] switches;

    History(int seed, Set<Verdict> announced) {
      this.random = new Random(seed);
      this.announced = announced;
      int count = seed % 4 == 0 ? 10_000 : 100;
      world = new Switches(count, HOLDS);
      ledger = new Ledger<>(world, world);
      tables = List.of(ledger.open(world), ledger.open(world));
      switches = random.ints(10 + random.nextInt(80), 0, count).toArray();
      for (int i = 0; i < count; i++) {
        claims.add(new On(i, i));
      }
      for (int index : switches) {
        world.positions[index] = random.nextInt(3) == 0 ? NOT_YET : HOLDS;
      }
    }

    void step() {
      int choice = random.nextInt(20);
      if (choice < 4) {
        submitReceived();
      } else if (choice < 6) {
        submitLocal();
      } else if (choice < 7 && !holders.isEmpty()) {
        holders.remove(random.nextInt(holders.size())).release();
      } else {
        int index = anySwitch();
        boolean breaks = world.positions[index] == BROKEN || random.nextInt(15) == 0;
        world.set(index, breaks ? BROKEN : random.nextInt(5) > 0 ? HOLDS : world.positions[index]);
      }
    }

    void audit(String where) {
      for (Holder holder : holders) {
        Verdict expected = holder.plainVerdict();
        if (holder.ticket.verdict() != expected || holder.believed != expected) {
          assertThat(List.of(holder.ticket.verdict(), holder.believed))
              .as(where)
              .containsOnly(expected);
        }
      }
      if (!holders.isEmpty()) {
        Holder holder = holders.get(random.nextInt(holders.size()));
        assertThat(new LinkedHashSet<>(holder.ticket.claims())).as(where).isEqualTo(holder.bets);
        assertThat(new LinkedHashSet<>(holder.ticket.broken()))
            .as(where)
            .isEqualTo(holder.with(BROKEN));
        if (holder.believed != HOLDS) {
          assertThat(holder.ticket.blocker()).as(where).isIn(holder.with(holder.believed));
        }
      }
    }

    private void submitReceived() {
      Holder holder = new Holder();
      int[] parts = new int[random.nextInt(5)];
      for (int i = 0; i < parts.length; i++) {
        boolean shared = !world.parts.isEmpty() && random.nextBoolean();
        parts[i] = shared ? random.nextInt(world.parts.size()) : newPart();
        Arrays.stream(world.part(parts[i])).forEach(claim -> holder.bets.add(claims.get(claim)));
      }
      holder.take(ledger.submit(tables.get(random.nextInt(2)), parts, holder));
    }

    private void submitLocal() {
      Holder holder = new Holder();
      ClaimTree<Switches> tree = new ClaimTree<>();
      for (int i = random.nextInt(12); i > 0; i--) {
        int first = anySwitch();
        On claim = new On(first, random.nextBoolean() ? first : anySwitch());
        holder.bets.add(claim);
        tree.add(claim);
      }
      holder.take(ledger.submit(tree.seal(), holder));
    }

    private int newPart() {
      int[] part = new int[random.nextInt(6)];
      for (int i = 0; i < part.length; i++) {
        part[i] = anySwitch();
        if (random.nextInt(4) == 0) {
          On pair = new On(part[i], anySwitch());
          claims.add(pair);
          part[i] = world.addClaim(pair.encoded());
        }
      }
      return world.addPart(part);
    }

    private int anySwitch() {
      return switches[random.nextInt(switches.length)];
    }

    /** Knows its verdict only from the submit and from calls, and sometimes acts inside a call. */
    private final class Holder implements Listener {
      final Set<On> bets = new LinkedHashSet<>();
      Ticket<Switches> ticket;
      Verdict believed;
      boolean released;

      void take(Ticket<Switches> submitted) {
        ticket = submitted;
        believed = submitted.verdict();
        holders.add(this);
      }

      void release() {
        released = true;
        ticket.release();
      }

      Verdict plainVerdict() {
        Verdict verdict = HOLDS;
        for (On claim : bets) {
          verdict = Switches.worse(verdict, claim.now(world));
        }
        return verdict;
      }

      Set<On> with(Verdict verdict) {
        Set<On> found = new LinkedHashSet<>(bets);
        found.removeIf(claim -> claim.now(world) != verdict);
        return found;
      }

      @Override
      public void holds() {
        assertThat(believed).isEqualTo(NOT_YET);
        hear(HOLDS);
      }

      @Override
      public void broken() {
        assertThat(believed).isNotEqualTo(BROKEN);
        hear(BROKEN);
      }

      private void hear(Verdict news) {
        assertThat(released).isFalse();
        assertThat(plainVerdict()).isEqualTo(news);
        believed = news;
        announced.add(news);
        if (random.nextInt(3) == 0) {
          step();
        }
      }
    }
  }
}
