package fleetwarm.claims;

import static fleetwarm.claims.Verdict.BROKEN;
import static fleetwarm.claims.Verdict.HOLDS;
import static fleetwarm.claims.Verdict.NOT_YET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.claims.Switches.On;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LedgerTest {
  private final Switches world = new Switches(1000, HOLDS);
  private final List<String> heard = new ArrayList<>();
  private long nowNanos;
  private final Ledger<Switches> ledger = new Ledger<>(world, world, () -> nowNanos);
  private final Ledger.Table table = ledger.open(world);

  @Test
  void submit_allHold_holdsWithoutACall() {
    Ticket<Switches> ticket = submit("a", world.addPart(0, 1), world.addPart(2));

    assertThat(ticket.verdict()).isEqualTo(HOLDS);
    assertThat(ticket.claimCount()).isEqualTo(3);
    assertThat(ticket.claims()).containsExactly(on(0), on(1), on(2));
    assertThat(ticket.blocker()).isNull();
    assertThat(heard).isEmpty();
  }

  @Test
  void submit_noClaims_holds() {
    assertThat(submit("a").verdict()).isEqualTo(HOLDS);
    assertThat(submit("b", world.addPart()).verdict()).isEqualTo(HOLDS);
    assertThat(ledger.submit(Switches.setOf(), listener("c")).verdict()).isEqualTo(HOLDS);
  }

  @Test
  void submit_sharedClaims_decodesAndChecksEachOnce() {
    int shared = world.addPart(0, 1, 2);
    submit("a", shared);
    submit("b", shared, world.addPart(3));
    submit("c", world.addPart(1, 3));

    assertThat(world.decodes).isEqualTo(4);
    assertThat(world.checks).isEqualTo(4);
    assertThat(ledger.distinctClaims()).isEqualTo(4);
  }

  @Test
  void submit_equalLocalSets_checksAndKeepsOneCopy() {
    int[] all = IntStream.range(0, 1000).toArray();
    Ticket<Switches> first = ledger.submit(Switches.setOf(all), listener("a"));
    Ticket<Switches> second = ledger.submit(Switches.setOf(all), listener("b"));

    assertThat(world.checks).isEqualTo(1000);
    assertThat(second.partIndexes).isEqualTo(first.partIndexes);
    world.set(500, BROKEN);
    assertThat(heard).containsExactlyInAnyOrder("a broken", "b broken");
  }

  @Test
  void submit_factChangedSinceCompile_isBroken() {
    ClaimSet<Switches> set = Switches.setOf(0, 1);
    world.set(1, BROKEN);

    assertThat(ledger.submit(set, listener("a")).verdict()).isEqualTo(BROKEN);
  }

  @Test
  void submit_partHeldEarlierForAReleasedTicket_usesNoStaleVerdict() {
    int part = world.addPart(0);
    submit("a", part).release();
    world.set(0, BROKEN);

    assertThat(submit("b", part).verdict()).isEqualTo(BROKEN);
    assertThat(heard).isEmpty();
  }

  @Test
  void submit_tableOfAnotherLedger_throws() {
    Ledger.Table foreign = new Ledger<>(world, world).open(world);

    assertThatThrownBy(() -> ledger.submit(foreign, new int[0], listener("a")))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void submit_checkBreaksAnEarlierClaim_returnsBroken() {
    submit("old", world.addPart(0));
    world.duringCheck =
        () -> {
          world.duringCheck = () -> {};
          world.set(0, BROKEN);
        };

    assertThat(submit("new", world.addPart(0, 1)).verdict()).isEqualTo(BROKEN);
    assertThat(heard).containsExactly("old broken");
  }

  @Test
  void submit_unreadableClaimsOrParts_isMalformed() {
    int[] badParts = {
      world.addPart(0, world.addClaim(new byte[] {99})),
      world.addPart(world.addClaim(new byte[] {1})),
      world.addPart(world.addClaim(new On(5000, 0).encoded())),
      world.addPart(Integer.MAX_VALUE),
      world.addPart(-1),
      Integer.MAX_VALUE,
      -1
    };

    for (int part : badParts) {
      Ticket<Switches> ticket = submit("bad", world.addPart(1), part);
      assertThat(ticket.verdict()).isEqualTo(BROKEN);
      assertThat(ticket.malformed()).isTrue();
      assertThat(ticket.blocker().observed(world)).contains("Exception");
    }
    assertThat(submit("good", world.addPart(0, 1)).verdict()).isEqualTo(HOLDS);
  }

  @Test
  void submit_sourceHasGrown_readsTheNewPart() {
    assertThat(submit("early", 0).malformed()).isTrue();

    assertThat(submit("late", world.addPart(0)).verdict()).isEqualTo(HOLDS);
  }

  @Test
  void changed_lastWaitingClaim_wakesOnce() {
    world.set(1, NOT_YET);
    world.set(2, NOT_YET);
    world.set(3, NOT_YET);
    Ticket<Switches> ticket = submit("a", world.addPart(0, 1, 2), world.addPart(3));

    world.set(2, HOLDS);
    world.set(3, HOLDS);
    assertThat(ticket.blocker()).isEqualTo(on(1));
    assertThat(heard).isEmpty();
    world.set(1, HOLDS);
    world.set(1, HOLDS);
    assertThat(heard).containsExactly("a holds");
  }

  @Test
  void changed_claimBehindTheWaitingOneBreaks_breaksAtOnce() {
    world.set(0, NOT_YET);
    Ticket<Switches> ticket = submit("a", world.addPart(0, 1));
    world.set(1, BROKEN);

    assertThat(heard).containsExactly("a broken");
    assertThat(ticket.blocker()).isEqualTo(on(1));
  }

  @Test
  void changed_heldClaimGoesBackToNotYet_breaksForGood() {
    int part = world.addPart(0);
    submit("a", part);
    world.set(0, NOT_YET);
    world.set(0, HOLDS);

    assertThat(heard).containsExactly("a broken");
    assertThat(submit("b", part).verdict()).isEqualTo(BROKEN);
  }

  @Test
  void changed_harmlessChanges_keepsOneWatchOnEachFact() {
    submit("a", world.addPart(world.addClaim(new On(0, 1).encoded())));
    for (int i = 0; i < 10; i++) {
      world.set(0, HOLDS);
    }
    world.set(1, BROKEN);
    world.set(0, HOLDS);

    assertThat(world.checks).isEqualTo(12);
    assertThat(heard).containsExactly("a broken");
  }

  @Test
  void changed_breaksOneAndWakesAnother_tellsTheBrokenFirst() {
    world.set(0, NOT_YET);
    submit("waiting", world.addPart(0));
    world.facts[1] = world.facts[0];
    ledger.submit(sealed(new On(1, 2)), listener("doomed"));
    world.positions[1] = BROKEN;
    world.set(0, HOLDS);

    assertThat(heard).containsExactly("doomed broken", "waiting holds");
  }

  @Test
  void changed_watchedByTwoLedgers_tellsBoth() {
    submit("a", world.addPart(0));
    new Ledger<>(world, world).submit(Switches.setOf(0), listener("b"));
    world.set(0, BROKEN);

    assertThat(heard).containsExactlyInAnyOrder("a broken", "b broken");
  }

  @Test
  void changed_listenerReleasesAnotherTicket_silencesIt() {
    int part = world.addPart(0);
    List<Ticket<Switches>> tickets = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      tickets.add(submit(listener("x", () -> tickets.forEach(Ticket::release)), part));
    }
    world.set(0, BROKEN);

    assertThat(heard).containsExactly("x broken");
  }

  @Test
  void changed_listenerBreaksAWokenTicket_neverSaysThatItHolds() {
    world.set(0, NOT_YET);
    int part = world.addPart(0);
    submit(listener("a", () -> world.set(1, BROKEN)), part);
    submit("b", part, world.addPart(1));
    world.set(0, HOLDS);

    assertThat(heard).containsExactly("a holds", "b broken");
  }

  @Test
  void changed_everyListenerSubmits_doesNotRecurse() {
    int doomed = world.addPart(0);
    int spare = world.addPart(1);
    for (int i = 0; i < 50_000; i++) {
      submit(listener("a", () -> submit("b", spare)), doomed);
    }
    world.set(0, BROKEN);
    world.set(1, BROKEN);

    assertThat(heard).hasSize(100_000);
  }

  @Test
  void changed_listenerThrows_stillTellsTheOthers() {
    int part = world.addPart(0);
    submit(listener("a", () -> List.of().iterator().next()), part);
    submit("b", part);

    assertThatThrownBy(() -> world.set(0, BROKEN)).isInstanceOf(RuntimeException.class);
    assertThat(heard).containsExactly("a broken", "b broken");
  }

  @Test
  void changed_listenerThrowsAnError_stillTellsTheOthers() {
    int part = world.addPart(0);
    submit(listener("a", throwsOnce(new AssertionError())), part);
    submit("b", part);

    assertThatThrownBy(() -> world.set(0, BROKEN)).isInstanceOf(AssertionError.class);
    world.facts[0].changed();

    assertThat(heard).containsExactly("a broken", "b broken");
  }

  @Test
  void changed_listenerRunsOutOfStack_tellsItAgain() {
    submit(listener("a", throwsOnce(new StackOverflowError())), world.addPart(0));

    assertThatThrownBy(() -> world.set(0, BROKEN)).isInstanceOf(StackOverflowError.class);
    world.facts[0].changed();
    world.facts[0].changed();

    assertThat(heard).containsExactly("a broken", "a broken");
  }

  @Test
  void changed_checkRunsOutOfHeap_nextChangeDoesTheRest() {
    submit("a", world.addPart(0));
    submit("b", world.addPart(1));
    world.duringCheck = throwsOnce(new OutOfMemoryError());

    assertThatThrownBy(() -> world.set(0, BROKEN)).isInstanceOf(OutOfMemoryError.class);
    world.set(1, BROKEN);

    assertThat(heard).containsExactly("a broken", "b broken");
  }

  @Test
  void changed_checkThrowsAnError_breaksTheClaim() {
    submit("a", world.addPart(0));
    world.duringCheck = throwsOnce(new NoClassDefFoundError());

    world.set(0, HOLDS);

    assertThat(heard).containsExactly("a broken");
  }

  private static Runnable throwsOnce(Error error) {
    List<Error> left = new ArrayList<>(List.of(error));
    return () -> {
      if (!left.isEmpty()) {
        throw left.remove(0);
      }
    };
  }

  @Test
  void broken_rejectedAtItsFirstPart_listsEveryFalseClaim() {
    world.set(0, BROKEN);
    world.set(2, NOT_YET);
    world.set(3, BROKEN);
    Ticket<Switches> ticket = submit("a", world.addPart(0), world.addPart(1, 2, 3));
    assertThat(world.decodes).isEqualTo(1);

    assertThat(ticket.broken()).containsExactly(on(0), on(3));
    assertThat(ticket.malformed()).isFalse();
    assertThat(world.checks).isEqualTo(4);
  }

  @Test
  void cpuNanos_countsReceivedChecksOnly() {
    world.duringCheck = () -> nowNanos += 1;
    ledger.submit(Switches.setOf(0, 1, 2), listener("local"));
    submit(listener("received", () -> nowNanos += 1000), world.addPart(0, 1));
    world.set(0, BROKEN);

    assertThat(ledger.cpuNanos()).isEqualTo(3);
  }

  private static On on(int index) {
    return new On(index, index);
  }

  private static ClaimSet<Switches> sealed(On claim) {
    ClaimTree<Switches> tree = new ClaimTree<>();
    tree.add(claim);
    return tree.seal();
  }

  private Ticket<Switches> submit(String name, int... parts) {
    return submit(listener(name), parts);
  }

  private Ticket<Switches> submit(Listener listener, int... parts) {
    return ledger.submit(table, parts, listener);
  }

  private Listener listener(String name) {
    return listener(name, () -> {});
  }

  private Listener listener(String name, Runnable reaction) {
    return new Listener() {
      @Override
      public void holds() {
        heard.add(name + " holds");
        reaction.run();
      }

      @Override
      public void broken() {
        heard.add(name + " broken");
        reaction.run();
      }
    };
  }
}
