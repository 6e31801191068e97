package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.VmConfig;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.sharing.Explanation;
import fleetwarm.sharing.Slot;
import java.util.Objects;

/** The stock JVM's part of an {@link Explanation}. It knows only of methods that have entries. */
record MethodsInWords(Methods methods, Role role) implements Explanation.Heat<World> {
  /** A method that C2 has compiled is no worry. */
  @Override
  public long of(Slot<World> slot) {
    MethodSlot method = methods.slotOf(slot.routine());
    return method == null || method.method.level() == VmMethod.TOP_LEVEL
        ? 0
        : method.method.calls();
  }

  @Override
  public String describe(Slot<World> slot) {
    MethodSlot method = Objects.requireNonNull(methods.slotOf(slot.routine()));
    int level = method.method.level();
    String runs =
        level == 0
            ? "is interpreted"
            : level == VmMethod.TOP_LEVEL ? "runs C2's code" : "runs C1's code";
    String failure = role.failureOf(method);
    return runs
        + ", after "
        + method.method.calls()
        + " calls"
        + (failure == null ? "" : ": " + failure);
  }

  @Override
  public String sumUp(long wanted, long cached, long local) {
    return """
        Of %d methods in use that can have shared code, %d run code from the cache%s,
        and %d are left to the JVM's own compilers. The hottest without C2's code come first."""
        .formatted(
            wanted,
            cached,
            role == Role.READER ? "" : ", " + local + " code that this seeder compiled",
            wanted - cached - local);
  }

  @Override
  public String describeNone(String filter, int routines) {
    if (routines == 0) {
      return """
          The cache has supplied no entries for this build. Unless the cache is away, no seeder has
          run with these jars and on this kind of JVM:
            %s"""
          .formatted(VmConfig.machine());
    }
    return filter.isEmpty()
        ? "Every method in use that has an entry runs it."
        : """
          The cache has supplied no entry for a method whose name contains "%s".
          It may be inlined in its callers, or not have been hot in the seeder, whose own 'explain'
          says what it could not share."""
            .formatted(filter);
  }

  @Override
  public String describeUnwanted(int number, int entries) {
    return "is not in use yet; its code is checked and installed after a few calls";
  }

  @Override
  public String describePutOff(Slot<World> slot) {
    MethodSlot method = Objects.requireNonNull(methods.slotOf(slot.routine()));
    return method.method.level() == VmMethod.TOP_LEVEL
        ? "an entry fits, but C2 got there first"
        : "an entry fits, but was put off while the method had C2's own code";
  }
}
