package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.names.Routine;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.sharing.Observer;
import fleetwarm.sharing.Sharing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the methods that entries are for, as the service comes to use them. Nothing is checked or
 * installed for a method that this instance does not run.
 */
public final class Methods implements Observer<World> {
  /** Calls, or a tenth of the backward jumps, that make a method worth its install. */
  private static final int IN_USE = 8;

  private final World world;
  private final boolean seeder;
  final MethodSlot.Totals totals = new MethodSlot.Totals();
  private final Map<Name, List<Sought>> byAnchor = new HashMap<>();
  private final List<Sought> unused = new ArrayList<>();
  private final Map<String, MethodSlot> slots = new HashMap<>();
  private final List<MethodSlot> all = new ArrayList<>();

  private static final class Sought {
    final Routine routine;
    @Nullable Name name;
    @Nullable VmMethod method;

    Sought(Routine routine) {
      this.routine = routine;
    }
  }

  Methods(World world, boolean seeder) {
    this.world = world;
    this.seeder = seeder;
  }

  @Override
  public void arrived(String text) {
    Routine routine = Routine.parse(text);
    if (routine != null) {
      Name anchor = routine.anchor();
      List<Sought> waiting = byAnchor.get(anchor);
      if (waiting == null) {
        waiting = new ArrayList<>();
        byAnchor.put(anchor, waiting);
      }
      waiting.add(new Sought(routine));
    }
  }

  /** The one slot of a method. From now on it takes code. */
  public MethodSlot slotOf(Routine routine, VmMethod method, Sharing<World> sharing) {
    String text = routine.toString();
    MethodSlot slot = slots.get(text);
    if (slot == null) {
      slot = new MethodSlot(routine, method, sharing, world, totals, seeder);
      slots.put(text, slot);
      all.add(slot);
    }
    return slot;
  }

  @Nullable MethodSlot slotOf(String routine) {
    return slots.get(routine);
  }

  /** Looks once at every method, and returns how many have come into use or lost their code. */
  int poll(Sharing<World> sharing) {
    int changes = 0;
    for (Iterator<Map.Entry<Name, List<Sought>>> each = byAnchor.entrySet().iterator();
        each.hasNext(); ) {
      Map.Entry<Name, List<Sought>> anchor = each.next();
      if (world.peek(anchor.getKey()) != null) {
        unused.addAll(anchor.getValue());
        each.remove();
      }
    }
    int kept = 0;
    for (int i = 0; i < unused.size(); i++) {
      Sought sought = unused.get(i);
      VmMethod method = sought.method != null ? sought.method : find(sought);
      if (method != null && (method.calls() >= IN_USE || method.jumps() >= 10 * IN_USE)) {
        slotOf(sought.routine, method, sharing);
        changes++;
      } else {
        unused.set(kept++, sought);
      }
    }
    unused.subList(kept, unused.size()).clear();
    for (int i = 0; i < all.size(); i++) {
      changes += all.get(i).noticeLoss() ? 1 : 0;
    }
    return changes;
  }

  private @Nullable VmMethod find(Sought sought) {
    if (sought.name == null) {
      sought.name = sought.routine.name();
    }
    sought.method = world.peek(sought.name) instanceof VmMethod method ? method : null;
    return sought.method;
  }
}
