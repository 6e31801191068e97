package fleetwarm.hotspot.handover;

import fleetwarm.hotspot.vm.Bytecode;
import fleetwarm.hotspot.vm.LongMap;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmSite;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The calls that bytecode allows among many methods, to find long cycles. It takes the methods one
 * by one, and keeps no class loaded. See journal/repairing-a-slow-build.md.
 */
final class CallGraph {
  /** A method, or a key by which calls reach some. */
  private static final class Node {
    final List<Node> next = new ArrayList<>(1);
    long[] calls = NO_CALLS;
    boolean isMethod;
    int followed;
    int order;
    int lowest;
    boolean isClosed;
    int cycle;
  }

  private static final long[] NO_CALLS = {};

  private final List<Node> methods = new ArrayList<>();
  private final LongMap<Node> byId = new LongMap<>();
  private final LongMap<Node> byKey = new LongMap<>();
  private int visited;

  void add(VmMethod method) {
    if (byId.get(method.id()) != null) {
      return;
    }
    Node node = new Node();
    node.isMethod = true;
    node.calls = callsOf(method);
    for (long key : keysOf(method)) {
      Node targets = byKey.get(key);
      if (targets == null) {
        targets = new Node();
        byKey.put(key, targets);
      }
      targets.next.add(node);
    }
    methods.add(node);
    byId.put(method.id(), node);
  }

  /** Call it once, after the last {@link #add}. */
  void findCycles() {
    for (Node method : methods) {
      for (long call : method.calls) {
        Node targets = byKey.get(call);
        if (targets != null) {
          method.next.add(targets);
        }
      }
      method.calls = NO_CALLS;
    }
    for (Node method : methods) {
      if (method.order == 0) {
        search(method);
      }
    }
  }

  /** How many methods all reach each other and the one with this id, itself included. */
  int cycleOf(long method) {
    Node node = byId.get(method);
    return node == null ? 0 : node.cycle;
  }

  /** One for a call of just this method, and one for a virtual call through each supertype. */
  private static long[] keysOf(VmMethod method) {
    int member = method.name().concat(method.descriptor()).hashCode();
    boolean isVirtual = !method.isStatic() && !method.isPrivate() && method.name().charAt(0) != '<';
    List<VmClass> types = isVirtual ? method.holder.lineage(/* withBuiltIn= */ true) : List.of();
    long[] keys = new long[types.size() + 1];
    for (int i = 0; i < types.size(); i++) {
      keys[i] = ~key(types.get(i).mirror(), member);
    }
    keys[types.size()] = key(method.holder.mirror(), member);
    return keys;
  }

  private static long[] callsOf(VmMethod caller) {
    long[] calls = new long[16];
    int count = 0;
    if (caller.codeSize() > 0 && VmClass.isLinked(caller.holder.mirror())) {
      for (VmSite site : caller.bytecode().sites()) {
        Class<?> named = site.isCall() ? caller.holder.loader().asked(site.className()) : null;
        if (named == null) {
          continue;
        }
        int member = site.memberName().concat(site.descriptor()).hashCode();
        boolean isVirtual =
            site.opcode == Bytecode.INVOKEVIRTUAL || site.opcode == Bytecode.INVOKEINTERFACE;
        // The method may be inherited.
        for (Class<?> type = named; type != null; type = type.getSuperclass()) {
          calls = count + 2 > calls.length ? Arrays.copyOf(calls, 2 * calls.length) : calls;
          calls[count++] = key(type, member);
          if (isVirtual && type == named) {
            calls[count++] = ~key(type, member);
          }
        }
      }
    }
    return Arrays.copyOf(calls, count);
  }

  private static long key(Class<?> type, int member) {
    return VmClass.addressOf(type) * 0x9E3779B97F4A7C15L + member;
  }

  /** Tarjan's search for strongly connected components, without recursion. */
  private void search(Node root) {
    List<Node> path = new ArrayList<>();
    path.add(root);
    List<Node> open = new ArrayList<>();
    while (!path.isEmpty()) {
      Node node = path.getLast();
      if (node.order == 0) {
        node.order = ++visited;
        node.lowest = node.order;
        open.add(node);
      }
      if (node.followed == node.next.size()) {
        path.removeLast();
        if (node.lowest == node.order) {
          close(node, open);
        }
      } else if (node.next.get(node.followed).order == 0) {
        path.add(node.next.get(node.followed));
      } else {
        Node callee = node.next.get(node.followed++);
        node.lowest = callee.isClosed ? node.lowest : Math.min(node.lowest, callee.lowest);
      }
    }
  }

  private static void close(Node first, List<Node> open) {
    int from = open.lastIndexOf(first);
    int count = 0;
    for (int i = from; i < open.size(); i++) {
      count += open.get(i).isMethod ? 1 : 0;
    }
    while (open.size() > from) {
      Node member = open.removeLast();
      member.isClosed = true;
      member.cycle = count;
    }
  }
}
