package fleetwarm.node;

import fleetwarm.client.Address;
import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.node.replica.Replica;
import fleetwarm.protocol.Roster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.slf4j.Logger;

/**
 * Adds again the members whose addition was lost with most of the disks. A node that has just
 * accepted such a loss does what {@code members add} would, for those in its {@code --peers} that
 * the surviving roster neither has nor has removed. It gives way to the operator's commands.
 */
final class Regrowth {
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  /** Several nodes may have accepted the loss, and they pause by their places to take turns. */
  private static final long TURN_MS = 1_000;

  private final Settings settings;
  private final Replica replica;
  private final Logger log;
  private final Roster surviving;
  private final long closedAtFirst;
  private final FutureTask<Boolean> task = new FutureTask<>(this::run, true);

  /** Call it and {@link #tick} on the replica's thread. */
  Regrowth(Settings settings, Replica replica, Executor errands, Logger log) {
    this.settings = settings;
    this.replica = replica;
    this.log = log;
    surviving = replica.roster();
    closedAtFirst = closings();
    errands.execute(task);
  }

  /** The removal of a name that is no member yet leaves only a closing, which names nobody. */
  void tick() {
    if (!task.isDone()
        && (closings() != closedAtFirst || !replica.roster().former().equals(surviving.former()))) {
      task.cancel(/* mayInterruptIfRunning= */ true);
      giveUp();
    }
  }

  private long closings() {
    return IntStream.rangeClosed(surviving.generation(), replica.roster().generation())
        .mapToLong(replica::lastClosed)
        .sum();
  }

  private void giveUp() {
    List<String> missing = missing();
    if (!missing.isEmpty()) {
      log.warn("{} are no members; add them with 'fleetwarm members add'", missing);
    }
  }

  private void run() {
    long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
    try {
      while (true) {
        Thread.sleep((1 + settings.members().self()) * TURN_MS);
        List<String> missing = missing();
        Duration left = Duration.ofNanos(deadlineNs - System.nanoTime());
        if (missing.isEmpty()) {
          return;
        } else if (left.isNegative()) {
          giveUp();
          return;
        }
        add(missing, left);
      }
    } catch (InterruptedException stopping) {
      Thread.currentThread().interrupt();
    } catch (RuntimeException bug) {
      log.error("could not add the lost members", bug);
    }
  }

  private List<String> missing() {
    Roster now = replica.sender().roster();
    return settings.members().names().stream()
        .filter(name -> now.seatOf(name) == null && !now.former().contains(name))
        .toList();
  }

  private void add(List<String> names, Duration patience) throws InterruptedException {
    log.warn("no surviving disk has {} among the members; adding them", names);
    List<Address> members =
        replica.sender().roster().names().stream().map(Address::parseOne).toList();
    try (CacheAdmin admin = CacheAdmin.ofMembers(members, settings.key(), Duration.ofSeconds(4))) {
      var unused = admin.members(log::info).add(names, patience);
    } catch (IOException e) {
      log.warn("could not add {}: {}", names, e.getMessage());
    }
  }
}
