package fleetwarm.lab.measure;

import java.util.stream.Stream;

/** The kinds of thread that share an instance's cores. */
public enum Threads {
  SERVICE("service"),
  OURS("ours"),
  C1("C1"),
  C2("C2"),
  COLLECTOR("collector");

  private final String label;

  Threads(String label) {
    this.label = label;
  }

  public static Threads named(String name) {
    if (name.startsWith("fleetwarm-")) {
      return OURS;
    }
    if (name.startsWith("C1 ") || name.startsWith("C2 ")) {
      return name.startsWith("C1 ") ? C1 : C2;
    }
    // The serial collector runs on the VM thread, as does all other work at a safepoint.
    boolean collects =
        Stream.of(
                "VM Thread",
                "GC Thread",
                "G1 ",
                "ZWorker",
                "ZDriver",
                "ZDirector",
                "ZStat",
                "ZUncommitter",
                "RuntimeWorker")
            .anyMatch(name::startsWith);
    return collects ? COLLECTOR : SERVICE;
  }

  @Override
  public String toString() {
    return label;
  }
}
