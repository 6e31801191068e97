package fleetwarm.hotspot.capture;

import fleetwarm.hotspot.record.Compilation;
import fleetwarm.hotspot.vm.Bytecode;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmSite;

/**
 * Tells whether code may reach a mapped file. The VM marks any access by {@code Unsafe}, but the
 * JDK's own collections, locks and strings reach only the heap with it.
 */
final class RawAccesses {
  private static final String UNSAFE = "jdk/internal/misc/Unsafe";

  private RawAccesses() {}

  static boolean areIn(Compilation compilation) {
    for (Compilation.Parsed parsed : compilation.parsed()) {
      if (compilation.hasUnsafeAccess() && takesAnyAddress(parsed.method())) {
        return true;
      }
    }
    // Code for one of its own methods serves any caller.
    return compilation.hasUnsafeAccess() && compilation.method().holder.isCalled(UNSAFE);
  }

  /** All buffers and segments go through the first of these classes. */
  private static boolean takesAnyAddress(VmMethod method) {
    if (Origins.isOfTheJdk(method.holder.mirror())) {
      return method.holder.isCalled("jdk/internal/misc/ScopedMemoryAccess")
          || method.holder.isCalled("sun/misc/Unsafe")
          || (method.holder.isCalled(UNSAFE) && method.descriptor().startsWith("(J"));
    }
    for (VmSite site : method.bytecode().sites()) {
      if (site.opcode == Bytecode.INVOKEVIRTUAL && site.className().equals(UNSAFE)) {
        return true;
      }
    }
    return false;
  }
}
