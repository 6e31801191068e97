package fleetwarm.hotspot.handover;

import fleetwarm.hotspot.vm.Bytecode;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmField;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmSite;
import java.util.List;

/**
 * Tells from its bytecode whether shared code consists largely of what a seeder may not optimize.
 * Such code is as slow in the seeder, so the heat map cannot give it away. Each handicap outweighs
 * so many bytes of other instructions, of which most never run.
 */
final class Handicaps {
  /** Only the local C2 may take a cached box to hold its number, and so do without the box. */
  private static final int BOXING_BYTES = 400;

  /** Only it may divide by a private constant without a division. */
  private static final int DIVISION_BYTES = 400;

  /** Only it may see through a private {@code Method} or {@code Field} to the member. */
  private static final int REFLECTION_BYTES = 1000;

  /** Only it may inline a proxy's method, and so do without the array of arguments. */
  private static final int PROXY_BYTES = 200;

  /** Only it may leave out the load of a private constant, and the test. */
  private static final int LOAD_BYTES = 150;

  private Handicaps() {}

  /** Takes the methods in some code, which are compiled or inlined. */
  static boolean dominate(List<VmMethod> methods, Vm vm) {
    long balance = 0;
    for (VmMethod method : methods) {
      balance -= method.codeSize();
      Class<?> holder = method.holder.mirror();
      balance += VmClass.isProxy(holder) ? PROXY_BYTES : 0;
      if (method.codeSize() > 0 && holder.getClassLoader() != null && VmClass.isLinked(holder)) {
        Bytecode code = method.bytecode();
        for (VmSite site : code.sites()) {
          balance += site.isResolved() ? weightOf(site, code, method, vm) : 0;
        }
      }
    }
    return balance > 0;
  }

  private static int weightOf(VmSite site, Bytecode code, VmMethod user, Vm vm) {
    if (site.opcode == Bytecode.INVOKESTATIC) {
      String call = site.memberName().concat(site.descriptor());
      return call.equals("valueOf(I)Ljava/lang/Integer;")
              || call.equals("valueOf(J)Ljava/lang/Long;")
          ? BOXING_BYTES
          : 0;
    }
    if (site.opcode == Bytecode.GETSTATIC && site.descriptor().startsWith("Ljava/lang/reflect/")) {
      return VmClass.isProxy(user.holder.mirror()) ? 0 : REFLECTION_BYTES;
    }
    if (site.opcode != Bytecode.GETSTATIC || !isComputedConstant(site, user, vm)) {
      return 0;
    }
    if (code.dividesAfter(site)) {
      return DIVISION_BYTES;
    }
    // A long is mostly an offset, which is folded.
    return site.descriptor().equals("J") ? 0 : LOAD_BYTES;
  }

  /** No instruction loads a constant that the class file spells out. */
  private static boolean isComputedConstant(VmSite load, VmMethod user, Vm vm) {
    if (load.descriptor().length() > 1 || load.memberName().equals("$assertionsDisabled")) {
      return false;
    }
    Class<?> type = user.holder.loader().asked(load.className());
    for (; type != null; type = type.getSuperclass()) {
      VmField field = vm.classOf(type).field(load.memberName());
      if (field != null) {
        return field.isFinal();
      }
    }
    return false;
  }
}
