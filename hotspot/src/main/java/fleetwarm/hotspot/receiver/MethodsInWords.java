package fleetwarm.hotspot.receiver;

import fleetwarm.hotspot.install.Installation;
import fleetwarm.hotspot.install.MethodState;
import fleetwarm.hotspot.names.Routine;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.sharing.Explanation;
import fleetwarm.sharing.Sharing;
import fleetwarm.sharing.Slot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A receiver's part of an {@link Explanation}. It knows only of methods that have entries. */
final class MethodsInWords implements Explanation.Heat<World> {
  private final Sharing<World> sharing;
  private final World world;
  private final Map<Integer, MethodSlot> slots = new HashMap<>();

  MethodsInWords(Sharing<World> sharing, World world, List<MethodSlot> wanted) {
    this.sharing = sharing;
    this.world = world;
    for (MethodSlot slot : wanted) {
      slots.put(slot.number, slot);
    }
  }

  /** A method that C2 has compiled is no worry. */
  @Override
  public long of(Slot<World> slot) {
    MethodState state = stateOf(slot.number());
    return state == null || state.isOptimized() ? 0 : state.calls();
  }

  @Override
  public String describe(Slot<World> slot) {
    MethodState state = stateOf(slot.number());
    return state == null
        ? "has been unloaded"
        : runs(state) + ", after " + state.calls() + " calls";
  }

  @Override
  public String sumUp(long wanted, long cached, long local) {
    return ("Of " + wanted + " methods in use that can have shared code, " + cached)
        + (" run code from the cache,\nand " + (wanted - cached - local))
        + " are left to the JVM's own compilers for now. The hottest come first.";
  }

  @Override
  public String describeNone(String filter, int routines) {
    if (routines == 0) {
      return """
          The cache has supplied no entries for this build. Unless the cache is away, no seeder has
          run with this code and on this kind of JVM. 'fleetwarm status' says what differs.""";
    }
    return filter.isEmpty()
        ? "Every method in use that has an entry runs it, or the JVM's own code."
        : """
          The cache has supplied no entry for a method whose name contains "%s".
          It may be inlined in its callers, or not have been hot in the seeder, whose own 'explain'
          says what it could not share."""
            .replace("%s", filter);
  }

  @Override
  public String describeUnwanted(int number, int entries) {
    MethodState state = stateOf(number);
    if (state == null) {
      return "is not loaded; its code is checked and installed after its first calls";
    }
    if (state.isOptimized()) {
      return "runs code that C2 compiled here, before an entry fitted or after a hand-over";
    }
    return state.level() > 0
        ? runs(state)
        : "is not in use yet; its code is checked and installed after its first calls";
  }

  @Override
  public String describePutOff(Slot<World> slot) {
    MethodSlot method = slots.get(slot.number());
    return "an entry fits, but "
        + switch (method == null || method.outcome == null
            ? Installation.Outcome.REDEFINED
            : method.outcome) {
          case TOO_LATE -> "C2 had just compiled the method here";
          case YIELDED -> "the VM dropped its shared code before, and C1 has taken over";
          case NO_ROOM -> "the code cache is nearly full";
          case DEBUGGED -> "a debugger has attached";
          case UNLOADED -> "a class that it needs has been unloaded";
          default -> "an agent was redefining a class";
        };
  }

  private static String runs(MethodState state) {
    return state.level() == 0
        ? "is interpreted"
        : state.isOptimized() ? "runs code that C2 compiled here" : "runs C1's code";
  }

  private @Nullable MethodState stateOf(int number) {
    Routine routine = Routine.parse(sharing.routine(number));
    return routine != null && world.resolve(routine.name()) instanceof VmMethod method
        ? MethodState.of(method)
        : null;
  }
}
