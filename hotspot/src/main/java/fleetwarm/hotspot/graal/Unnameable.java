package fleetwarm.hotspot.graal;

import jdk.vm.ci.code.BailoutException;

/** The code would need something that has no name in another process. It is left to C2. */
public final class Unnameable extends BailoutException {
  private final String kind;

  Unnameable(String kind, Object what) {
    super(true, "%s: %s", kind, what);
    this.kind = kind;
  }

  /** What sort of thing it was, for counting. */
  public String kind() {
    return kind;
  }
}
