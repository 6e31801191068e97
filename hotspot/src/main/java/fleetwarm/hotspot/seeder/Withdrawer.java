package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.fingerprint.Withdrawal;
import fleetwarm.hotspot.heat.HeatMap;
import fleetwarm.hotspot.names.World;
import fleetwarm.sharing.Grade;
import fleetwarm.sharing.Observer;
import fleetwarm.sharing.Sharing;

/** Publishes this seeder's {@link Withdrawal}, and hears that of any seeder. */
final class Withdrawer implements Observer<World> {
  private final Withdrawal withdrawal;
  private boolean hasHeard;
  private boolean hasPublished;

  Withdrawer(Withdrawal withdrawal) {
    this.withdrawal = withdrawal;
  }

  @Override
  public void arrived(String routine) {
    hasHeard = hasHeard || withdrawal.binds(routine);
  }

  /** If so, an instance with this seeder's options takes no code. */
  boolean hasHeard() {
    return hasHeard;
  }

  /** Does nothing until the build has an entry. Only the name counts, and leads each pack. */
  void withdraw(Sharing<World> sharing, long nowNs) {
    if (!hasPublished && sharing.routineCount() > 0) {
      int number = sharing.number(withdrawal.routine());
      sharing.publish(number, new HeatMap(), Grade.FULL, Integer.MAX_VALUE, nowNs);
      hasPublished = true;
    }
  }
}
