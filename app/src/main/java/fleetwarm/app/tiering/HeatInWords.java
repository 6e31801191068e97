package fleetwarm.app.tiering;

import fleetwarm.runtime.model.Modules;
import fleetwarm.sharing.Explanation;
import fleetwarm.sharing.Slot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** This runtime's part of an {@link Explanation}. */
final class HeatInWords implements Explanation.Heat<Modules> {
  private final Map<Slot<Modules>, Unit> units = new HashMap<>();

  HeatInWords(List<Unit> all) {
    all.forEach(unit -> units.put(unit.slot, unit));
  }

  @Override
  public long of(Slot<Modules> slot) {
    return Objects.requireNonNull(units.get(slot)).heat.degrees();
  }

  @Override
  public String describe(Slot<Modules> slot) {
    Compiles compiles = Objects.requireNonNull(units.get(slot)).compiles;
    if (compiles.isUncompilable()) {
      return "is interpreted: the optimizer cannot compile it";
    }
    return compiles.isQueued()
        ? "is interpreted: it is hot, and waits for the optimizer"
        : "is interpreted: it is not hot yet (heat " + of(slot) + ")";
  }
}
