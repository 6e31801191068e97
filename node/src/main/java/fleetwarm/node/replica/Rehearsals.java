package fleetwarm.node.replica;

import fleetwarm.protocol.Roster.Seat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Reads the logs of guests that are about to be added. That shows whether this node can call them,
 * and leaves little to read once reads wait for them. Their rounds count for no majority.
 */
final class Rehearsals {
  /** A tool that still waits asks again sooner. */
  private static final long PATIENCE_MS = 30_000;

  private record Rehearsal(Puller puller, long endMs) {}

  private final Map<String, Rehearsal> byName = new LinkedHashMap<>();
  private final Host host;
  private final Function<Seat, Puller> newPuller;

  Rehearsals(Host host, Function<Seat, Puller> newPuller) {
    this.host = host;
    this.newPuller = newPuller;
  }

  /** Begins to read that guest's log, or goes on. */
  Peer with(String name) {
    Rehearsal known = byName.get(name);
    Puller puller =
        known != null ? known.puller() : newPuller.apply(new Seat(Members.NO_SEAT, name, 0));
    byName.put(name, new Rehearsal(puller, host.nowMs() + PATIENCE_MS));
    return puller.peer;
  }

  /** Has a new member's puller begin where its rehearsal has got to. */
  void handOver(Peer member) {
    Rehearsal its = byName.get(member.seat.name());
    if (its != null) {
      member.advance(its.puller().peer.cursor());
      end(its);
    }
  }

  void tick() {
    for (Rehearsal each : List.copyOf(byName.values())) {
      if (host.nowMs() < each.endMs()) {
        each.puller().tick();
      } else {
        end(each);
      }
    }
  }

  private void end(Rehearsal rehearsal) {
    Seat seat = rehearsal.puller().peer.seat;
    byName.remove(seat.name());
    host.network().hangUp(seat);
  }
}
