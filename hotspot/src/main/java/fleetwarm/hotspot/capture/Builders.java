package fleetwarm.hotspot.capture;

import fleetwarm.hotspot.capture.Refusal.Reason;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.record.Compilation;
import fleetwarm.hotspot.record.Joining;
import fleetwarm.hotspot.vm.LongMap;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmSite;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds what lies behind a chain of a builder's calls. Where C2 has joined the chain, none of that
 * runs, so an agent's change to it must keep the code out.
 */
final class Builders {
  private static final Class<?>[] CLASSES = {
    StringBuilder.class, StringBuffer.class, StringBuilder.class.getSuperclass(), String.class
  };

  private static final long REDEFINITIONS =
      Raw.UNSAFE.objectFieldOffset(Class.class, "classRedefinedCount");

  private Builders() {}

  /** The builders' intrinsics in a compile that has joined a chain, and the methods behind them. */
  static List<VmMethod> skippedIn(Compilation compilation, Vm vm) throws Refusal {
    List<VmMethod> skipped = new ArrayList<>();
    if (!compilation.hasJoinedChain()) {
      return skipped;
    }
    for (Class<?> type : CLASSES) {
      if (Raw.UNSAFE.getIntVolatile(type, REDEFINITIONS) != 0) {
        Joining.leaveAllChains();
        throw new Refusal(Reason.INTRINSIC, "it skips what an agent has put into a builder", true);
      }
    }
    LongMap<Boolean> met = new LongMap<>();
    for (VmMethod method : compilation.methods()) {
      Class<?> holder = method.holder.mirror();
      if (method.hasIntrinsic()
          && (holder == StringBuilder.class || holder == StringBuffer.class)) {
        met.put(method.address, true);
        skipped.add(method);
      }
    }
    for (int i = 0; i < skipped.size(); i++) {
      for (VmSite site : skipped.get(i).bytecode().sites()) {
        VmMethod callee = site.isCall() ? calleeAt(site, vm) : null;
        if (callee != null && met.get(callee.address) == null) {
          met.put(callee.address, true);
          skipped.add(callee);
        }
      }
    }
    return skipped;
  }

  private static @Nullable VmMethod calleeAt(VmSite site, Vm vm) {
    for (Class<?> type : CLASSES) {
      if (vm.classOf(type).isCalled(site.className())) {
        VmMethod own = vm.classOf(type).method(site.memberName(), site.descriptor());
        return own != null
            ? own
            : vm.classOf(type.getSuperclass()).method(site.memberName(), site.descriptor());
      }
    }
    return null;
  }
}
