package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Neighbours;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.machine.VmTables;

/** Holds the JDK's description against the running JVM. */
public final class Conformance {
  private Conformance() {}

  /** Throws unless the structures are laid out as those that the numbers were taken from. */
  static void checkLayouts() {
    Object[] pairs = Neighbours.all();
    for (int i = 0; i < pairs.length; i += 2) {
      String name = (String) pairs[i];
      long found = name.indexOf(':') < 0 ? VmTables.sizeOf(name) : VmTables.offset(name);
      if (found != (int) pairs[i + 1]) {
        throw new UnsupportedJvm("its " + name + " is not laid out as expected");
      }
    }
  }
}
