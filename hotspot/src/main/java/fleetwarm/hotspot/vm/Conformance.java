package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.CommonHooks;
import fleetwarm.hotspot.jdk.CommonSymbols;
import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.jdk.Description.Neighbours;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.CallSites;
import fleetwarm.hotspot.machine.Marked;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.Symbols;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.machine.VmTables;
import java.util.ArrayList;
import java.util.List;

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

  /**
   * What is amiss with each symbol and hook, an instance's too. Whatever needs one of those refuses
   * or does without when it comes to it, which may be late, and in another process.
   */
  public static List<String> faults() {
    List<String> faults = new ArrayList<>();
    for (String line : lines()) {
      try {
        if (line.indexOf(' ') < 0) {
          Symbols.find(line);
        } else {
          CallSites.check(line);
        }
      } catch (UnsupportedJvm e) {
        faults.add(String.valueOf(e.getMessage()));
      }
    }
    return faults;
  }

  /** Reflection would start classes of the JDK's that the service may not use. */
  public static List<String> lines() {
    List<String> lines = new ArrayList<>();
    Vm vm = new Vm(new Loaders());
    try {
      for (Class<?> part :
          List.of(CommonSymbols.class, Unexported.class, CommonHooks.class, Hook.class)) {
        Raw.UNSAFE.ensureClassInitialized(part);
        for (VmField field : vm.classOf(part).fields()) {
          String line = (String) Raw.UNSAFE.getReference(part, field.offset);
          line = line.endsWith(Marked.MARK) ? line.substring(0, line.length() - 1) : line;
          if (!line.isEmpty()) {
            lines.add(line);
          }
        }
      }
      return lines;
    } catch (Redefined e) {
      return lines();
    } finally {
      vm.release();
    }
  }
}
