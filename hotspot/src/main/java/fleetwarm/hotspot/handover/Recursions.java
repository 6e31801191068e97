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

  /** The most methods that may all reach each other through these alone, or 0 with no cycle. */
  static int longestAmong(List<VmMethod> methods) {
    List<List<Integer>> callees = calleesOf(methods);
    boolean[][] reaches = new boolean[methods.size()][];
    for (int i = 0; i < reaches.length; i++) {
      reaches[i] = reachedFrom(i, callees);
    }
    int longest = 0;
    for (int i = 0; i < reaches.length; i++) {
      int length = 0;
      for (int k = 0; reaches[i][i] && k < reaches.length; k++) {
        length += reaches[i][k] && reaches[k][i] ? 1 : 0;
      }
      longest = Math.max(longest, length);
    }
    return longest;
  }

  private static boolean[] reachedFrom(int caller, List<List<Integer>> callees) {
    boolean[] reached = new boolean[callees.size()];
    List<Integer> open = new ArrayList<>(callees.get(caller));
    while (!open.isEmpty()) {
      int next = open.removeLast();
      if (!reached[next]) {
        reached[next] = true;
        open.addAll(callees.get(next));
      }
    }
    return reached;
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
