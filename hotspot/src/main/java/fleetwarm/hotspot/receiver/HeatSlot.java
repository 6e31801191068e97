package fleetwarm.hotspot.receiver;

import fleetwarm.hotspot.heat.HeatMap;
import fleetwarm.hotspot.names.World;
import fleetwarm.sharing.Candidate;
import fleetwarm.sharing.Grade;
import fleetwarm.sharing.Installer;
import fleetwarm.sharing.Sharing;

/** Takes the seeder's latest heat map from the cache. A pack has it before all code. */
final class HeatSlot implements Installer<World> {
  private HeatMap map = new HeatMap();
  private int number = -1;
  private int grade = Grade.NONE;
  private int gradeTried = Grade.NONE;

  /** Empty until one has come. */
  HeatMap map() {
    return map;
  }

  /** Of a routine that has arrived, and is no method. */
  void hear(int arrived, String routine) {
    if (routine.equals(HeatMap.ROUTINE)) {
      number = arrived;
      gradeTried = grade;
    }
  }

  void look(Sharing<World> sharing) {
    if (number >= 0 && sharing.bestGrade(number) > gradeTried) {
      gradeTried = sharing.bestGrade(number);
      sharing.want(number, this).fill();
      sharing.unwant(number);
    }
  }

  @Override
  public Outcome install(Candidate<World> candidate) {
    if (candidate.grade() > grade) {
      map = HeatMap.decode(candidate.code());
      grade = candidate.grade();
    }
    // After a few reports of an install, packs would have this map and no later one.
    return Outcome.LATER;
  }

  @Override
  public void discard() {}
}
