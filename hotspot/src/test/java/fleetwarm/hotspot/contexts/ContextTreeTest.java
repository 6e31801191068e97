package fleetwarm.hotspot.contexts;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.VmClass;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ContextTreeTest {
  private static final long METHOD = 0x7F00_1234_5678L;

  private final ContextTree tree = new ContextTree();
  private final Context root = requireNonNull(Context.at(tree, 0, METHOD, 65_535));

  @Test
  void at_theSameSiteBelowAnotherParent_isAnotherContext() {
    Context child = requireNonNull(Context.at(tree, root.address, METHOD, 65_535));

    assertThat(child.address).isNotEqualTo(root.address);
    assertThat(child.parent()).isEqualTo(root.address);
    assertThat(child.method()).isEqualTo(METHOD);
    assertThat(child.bci()).isEqualTo(65_535);
    assertThat(requireNonNull(Context.at(tree, 0, METHOD, 65_535)).address).isEqualTo(root.address);
    assertThat(tree.size()).isEqualTo(2);
  }

  @Test
  void at_aFullTree_stillFindsWhatItHas() {
    int added = 1;
    while (Context.at(tree, root.address, METHOD + 8L * added, 0) != null) {
      added++;
    }

    assertThat(tree.size()).isEqualTo(added).isGreaterThan(60_000);
    assertThat(Context.at(tree, root.address, METHOD + 8, 0)).isNotNull();
  }

  @Test
  void at_fromThreadsThatContend_addsEachContextOnce() throws InterruptedException {
    Map<Long, Integer> bcis = new ConcurrentHashMap<>();
    Runnable adding =
        () -> {
          for (int bci = 0; bci < 5_000; ) {
            Context context = Context.at(tree, root.address, METHOD, bci);
            if (context != null) {
              bcis.put(context.address, bci++);
            } else {
              Thread.yield();
            }
          }
        };
    for (Thread thread :
        IntStream.range(0, 4).mapToObj(i -> Thread.ofPlatform().start(adding)).toList()) {
      thread.join();
    }

    assertThat(bcis).hasSize(5_000);
    bcis.forEach((address, bci) -> assertThat(new Context(tree, address).bci()).isEqualTo(bci));
  }

  @Test
  void count_aFrequentClassAfterManyRareOnes_getsARow() {
    for (long rare = 1; rare <= 100; rare++) {
      count(rare, 10);
    }
    for (long rare = 101; rare <= 200; rare++) {
      count(777, 10);
      count(rare, 10);
    }

    assertThat(root.calls()).isEqualTo(3_000);
    assertThat(rows().get(777L)).isBetween(1_000L - 3_000 / 7, 1_000L);
  }

  @Test
  void count_tellsWhetherTheContextIsMixed() {
    assertThat(count(1, 1_000)).isFalse();
    assertThat(count(2, 10)).isFalse();
    assertThat(count(2, 100)).isTrue();
  }

  @Test
  void droppingDead_aClassWhoseLoaderIsDead_clearsOnlyItsRow() {
    long dead = Raw.allocate(VmTables.sizeOf("Klass"));
    long loader = Raw.allocate(Native.PAGE);
    Raw.UNSAFE.putLong(loader, Raw.allocate(Long.BYTES)); // A weak handle that has been cleared.
    Raw.UNSAFE.putLong(dead + ContextTree.LOADER, loader);
    count(dead, 5);
    root.add(String.class, 7);
    Procedure unlink = new Procedure();
    unlink.give(Word.ONE);

    assertThat(Native.call(tree.droppingDead(unlink.finish()), 0, 0, 0)).isOne();

    assertThat(rows()).isEqualTo(Map.of(VmClass.addressOf(String.class), 7L));
  }

  private boolean count(long klass, long calls) {
    return Native.call(tree.count, root.address, klass, calls) != 0;
  }

  private Map<Long, Long> rows() {
    Map<Long, Long> rows = new HashMap<>();
    for (int row = 0; row < Context.ROWS; row++) {
      if (root.receiver(row) != 0) {
        rows.put(root.receiver(row), root.count(row));
      }
    }
    return rows;
  }
}
