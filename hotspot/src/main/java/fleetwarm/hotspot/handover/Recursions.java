package fleetwarm.hotspot.handover;

import fleetwarm.hotspot.vm.Bytecode;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmSite;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds cycles of calls. C1's frames can be ten times C2's, so a recursion that plain {@code java}
 * has long run in C2's code could overflow its stack while it is handed over.
 */
final class Recursions {
  private Recursions() {}

  /** Tells whether one of the methods may reach itself through these alone. */
  static boolean mayBeAmong(List<VmMethod> methods) {
    List<List<Integer>> callees = calleesOf(methods);
    int[] callers = new int[methods.size()];
    for (List<Integer> called : callees) {
      for (int callee : called) {
        callers[callee]++;
      }
    }
    // Methods that no remaining one calls are taken away in turn. Those of a cycle remain.
    List<Integer> taken = new ArrayList<>();
    for (int i = 0; i < callers.length; i++) {
      if (callers[i] == 0) {
        taken.add(i);
      }
    }
    for (int next = 0; next < taken.size(); next++) {
      for (int callee : callees.get(taken.get(next))) {
        if (--callers[callee] == 0) {
          taken.add(callee);
        }
      }
    }
    return taken.size() < methods.size();
  }

  private static List<List<Integer>> calleesOf(List<VmMethod> methods) {
    Map<String, List<Integer>> byMember = new HashMap<>();
    for (int i = 0; i < methods.size(); i++) {
      String member = methods.get(i).name().concat(methods.get(i).descriptor());
      List<Integer> same = byMember.get(member);
      if (same == null) {
        same = new ArrayList<>();
        byMember.put(member, same);
      }
      same.add(i);
    }
    List<List<Integer>> callees = new ArrayList<>();
    for (VmMethod caller : methods) {
      List<Integer> called = new ArrayList<>();
      callees.add(called);
      if (caller.codeSize() == 0 || !VmClass.isLinked(caller.holder.mirror())) {
        continue;
      }
      for (VmSite site : caller.bytecode().sites()) {
        List<Integer> named =
            site.isCall() ? byMember.get(site.memberName().concat(site.descriptor())) : null;
        for (int i = 0; named != null && i < named.size(); i++) {
          if (mayReach(site, caller, methods.get(named.get(i)))) {
            called.add(named.get(i));
          }
        }
      }
    }
    return callees;
  }

  /** For a callee with the name and descriptor that the site has. */
  private static boolean mayReach(VmSite site, VmMethod caller, VmMethod callee) {
    Class<?> named = caller.holder.loader().asked(site.className());
    Class<?> holder = callee.holder.mirror();
    if (named == null || holder.isAssignableFrom(named)) {
      return true;
    }
    // A subclass of the holder may implement the interface.
    return site.opcode == Bytecode.INVOKEINTERFACE
        ? named.isAssignableFrom(holder) || !Modifier.isFinal(holder.getModifiers())
        : site.opcode == Bytecode.INVOKEVIRTUAL && named.isAssignableFrom(holder);
  }
}
