package fleetwarm.sharing;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Says when drafts are sent: once the boot pack is in and this instance's turn has come, so that a
 * crowd which compiles the same routines publishes each only a few times. They wait in the
 * transport's outbox, so they go out even if the machine's thread never comes back.
 */
final class Drafts {
  /** How long a draft waits if the machine never gets to look at the boot pack. */
  private static final long UNHEARD_NS = 2_000_000_000L;

  /** While the cache is away. When it is back, turns start again. */
  private static final long AWAY_NS = 3_600_000_000_000L;

  /** A slot's latest draft. */
  static final class Ref {
    final Transport.Parcel parcel;
    final int grade;
    private final int lot;
    private final long neededNs;

    private Ref(Transport.Parcel parcel, int grade, int lot, long neededNs) {
      this.parcel = parcel;
      this.grade = grade;
      this.lot = lot;
      this.neededNs = neededNs;
    }
  }

  private final @Nullable Transport transport;
  private final Crowd crowd;

  /** Includes some that are no longer pending, until it has doubled. */
  private final List<Ref> pending = new ArrayList<>();

  private int pruneAt = 1;
  private int timedFor = -1;

  Drafts(@Nullable Transport transport, Crowd crowd) {
    this.transport = transport;
    this.crowd = crowd;
  }

  /** Returns null if there is no cache. */
  @Nullable Ref add(Draft draft, int lot, long neededNs, long nowNs) {
    if (transport == null) {
      return null;
    }
    Transport.Parcel parcel = transport.publish(draft, dueNs(lot, neededNs, nowNs));
    Ref ref = new Ref(parcel, draft.grade(), lot, neededNs);
    if (pending.size() >= pruneAt) {
      prune();
    }
    pending.add(ref);
    return ref;
  }

  /** Times the drafts anew, unless the rounds go on and the crowd is much as it was. */
  void crowdChanged(boolean roundsRestarted, long nowNs) {
    int size = crowd.size();
    if (!roundsRestarted && size <= 2 * timedFor && timedFor <= 2 * size) {
      return;
    }
    timedFor = size;
    prune();
    for (Ref draft : pending) {
      draft.parcel.sendAt(dueNs(draft.lot, draft.neededNs, nowNs));
    }
  }

  private long dueNs(int lot, long neededNs, long nowNs) {
    return crowd.size() > 0
        ? crowd.turnNs(lot, neededNs)
        : nowNs + (crowd.isCacheAway() ? AWAY_NS : UNHEARD_NS);
  }

  private void prune() {
    int kept = 0;
    for (int i = 0; i < pending.size(); i++) {
      if (pending.get(i).parcel.isPending()) {
        pending.set(kept++, pending.get(i));
      }
    }
    pending.subList(kept, pending.size()).clear();
    pruneAt = 2 * kept + 1;
  }
}
