package fleetwarm.hotspot.capture;

import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.ArrayList;
import java.util.List;

/**
 * The methods that C2 must not inline until some caller's frame is small enough. The VM has only
 * one such flag for all callers, and the method may be one that the hottest code needs inlined. So
 * each ban ends with its caller's last try. Methods go by their ids.
 */
public final class Cuts {
  private record Cut(long caller, long callee) {}

  private final List<Cut> open = new ArrayList<>();

  void add(VmMethod caller, VmMethod callee) {
    if (callee.addFlags(VmMethod.DONT_INLINE) || isCut(callee.id())) {
      open.add(new Cut(caller.id(), callee.id()));
    }
  }

  /** For a method that has its entry, or will get none. */
  public void endFor(long caller, Vm vm) {
    for (int i = open.size() - 1; i >= 0; i--) {
      if (open.get(i).caller == caller) {
        long id = open.remove(i).callee;
        VmMethod callee = isCut(id) ? null : vm.methodWith(id);
        if (callee != null) {
          callee.removeFlags(VmMethod.DONT_INLINE);
        }
      }
    }
  }

  private boolean isCut(long callee) {
    for (Cut cut : open) {
      if (cut.callee == callee) {
        return true;
      }
    }
    return false;
  }
}
