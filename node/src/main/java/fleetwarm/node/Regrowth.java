package fleetwarm.node;

import fleetwarm.client.Address;
import fleetwarm.client.CacheAdmin;
import fleetwarm.protocol.Roster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;

/**
 * Adds again the members whose addition was lost with most of the disks. A node that has just
 * accepted such a loss does what {@code members add} would, for those in its {@code --peers} that
 * the surviving roster neither has nor has removed.
 */
record Regrowth(Settings settings, Supplier<Roster> roster, Logger log) implements Runnable {
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  /** Several nodes may have accepted the loss, and they pause by their places to take turns. */
  private static final long TURN_MS = 1_000;

  @Override
  public void run() {
    long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
    try {
      while (true) {
        Thread.sleep((1 + settings.members().self()) * TURN_MS);
        List<String> missing = missing();
        Duration left = Duration.ofNanos(deadlineNs - System.nanoTime());
        if (missing.isEmpty()) {
          return;
        } else if (left.isNegative()) {
          log.warn("{} are no members; add them with 'fleetwarm members add'", missing);
          return;
        }
        add(missing, left);
      }
    } catch (InterruptedException stopping) {
      Thread.currentThread().interrupt();
    }
  }

  private List<String> missing() {
    Roster now = roster.get();
    return settings.members().names().stream()
        .filter(name -> now.seatOf(name) == null && !now.former().contains(name))
        .toList();
  }

  private void add(List<String> names, Duration patience) throws InterruptedException {
    log.warn("no surviving disk has {} among the members; adding them", names);
    List<Address> members = roster.get().names().stream().map(Address::parseOne).toList();
    try (CacheAdmin admin = CacheAdmin.ofMembers(members, settings.key(), Duration.ofSeconds(4))) {
      var unused = admin.members(log::info).add(names, patience);
    } catch (IOException e) {
      log.warn("could not add {}: {}", names, e.getMessage());
    }
  }
}
