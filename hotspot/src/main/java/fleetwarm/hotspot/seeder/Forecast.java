package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.seeder.Jit.Method;
import fleetwarm.hotspot.seeder.Outline.Call;
import fleetwarm.hotspot.vm.LongMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Plays C2's inlining through on the profiles. That tells how large each method's code will be, and
 * which methods will still be called once their callers have code. A wrong guess only costs time or
 * speed. See journal/real-callers.md.
 */
final class Forecast {
  // C2's usual limits for inlining at a frequent call and at another, in bytecodes and in code.
  private static final int MOST_BYTECODES = 325;
  private static final int FEW_BYTECODES = 35;
  private static final int MOST_BYTES = 2_500;
  private static final int FEW_BYTES = MOST_BYTES / 4;

  /** A frequent call is made in one of so many runs of its method. */
  private static final int FREQUENT = 4;

  /** By its context, a call is mostly inlined only for those that have one in so many. */
  private static final int LIKELY = 4;

  private static final int FRAME_BYTES = 90;
  private static final int CALL_BYTES = 40;
  private static final int STEPS_OF_A_CALL = 10;

  /** Each compile costs as much again as so many bytes of code. */
  private static final int LEAST_BYTES = 400;

  /** The hottest methods have so much of the work. The JVM or the sweep asks for the others. */
  private static final double MOST_OF_THE_WORK = 0.995;

  private static final class Node {
    final Method method;
    final Outline outline;

    /** The callees that are small enough to be inlined somewhere. */
    final List<Node> small = new ArrayList<>();

    int bytes;
    double stepsPerCall;
    long inlinedCalls;
    int visited;
    boolean isReached;
    boolean isSteered;

    Node(Method method, Outline outline) {
      this.method = method;
      this.outline = outline;
    }

    /** The steps that its own code will run. */
    double work() {
      return Math.max(0, outline.calls() - inlinedCalls) * stepsPerCall;
    }
  }

  private final List<Node> nodes = new ArrayList<>();
  private final LongMap<Node> byVersion = new LongMap<>();
  private final LongMap<Node> byId = new LongMap<>();

  private final List<Method> methods;
  private final List<Outline> outlines = new ArrayList<>();
  private int told;

  Forecast(List<Method> methods) {
    this.methods = methods;
  }

  /**
   * Tells C2 the sizes, as it inlines no method whose code is large. This takes a second, so it
   * goes on where a redefinition has cut it short.
   */
  void make(Jit jit) {
    jit.addOutlines(methods, outlines);
    for (int i = nodes.size(); i < methods.size(); i++) {
      Node node = new Node(methods.get(i), outlines.get(i));
      nodes.add(node);
      byVersion.put(node.method.version(), node);
      byId.put(node.method.id(), node);
    }
    for (Node node : nodes) {
      sizeCalleesFirst(node);
    }
    while (told < nodes.size() && jit.expectSize(methods.get(told).id(), nodes.get(told).bytes)) {
      told++;
    }
  }

  /** The ids of those with so much heat that gain the most, in the order of gain for the cost. */
  List<Long> hottest(long leastHeat) {
    long[] keys = new long[nodes.size()];
    double left = 0;
    for (int i = 0; i < keys.length; i++) {
      Node node = nodes.get(i);
      left += node.work();
      float gain = (float) (node.work() / (node.bytes + LEAST_BYTES));
      keys[i] = (long) Float.floatToRawIntBits(gain) << Integer.SIZE | (keys.length - 1 - i);
    }
    Arrays.sort(keys);
    List<Long> hottest = new ArrayList<>();
    double rest = left * (1 - MOST_OF_THE_WORK);
    for (int i = keys.length - 1; i >= 0 && left > rest; i--) {
      Node node = nodes.get(keys.length - 1 - (int) keys[i]);
      left -= node.work();
      if (node.method.heat() >= leastHeat) {
        hottest.add(node.method.id());
      }
    }
    return hottest;
  }

  /** Keeps C2 from the private values in all that a method may inline, or it would be refused. */
  void steerAhead(long id, Jit jit) {
    List<Node> open = new ArrayList<>();
    Node root = byId.get(id);
    if (root != null) {
      open.add(root);
    }
    while (!open.isEmpty()) {
      Node node = open.removeLast();
      if (!node.isSteered) {
        node.isSteered = true;
        open.addAll(node.small);
        jit.steerAhead(node.method.id());
      }
    }
  }

  /** A call that closes a cycle finds its callee without a size, and so stays a call. */
  private void sizeCalleesFirst(Node root) {
    List<Node> path = new ArrayList<>();
    if (!root.isReached) {
      path.add(root);
    }
    while (!path.isEmpty()) {
      Node node = path.getLast();
      node.isReached = true;
      if (node.visited == node.outline.callees().size()) {
        size(path.removeLast());
      } else {
        Node callee = byVersion.get(node.outline.callees().get(node.visited++).callee());
        if (callee != null && !callee.isReached) {
          path.add(callee);
        }
      }
    }
  }

  private void size(Node node) {
    Outline outline = node.outline;
    double bytes = FRAME_BYTES + outline.codeBytes();
    double steps = outline.steps() + STEPS_OF_A_CALL * outline.calls();
    for (Call call : outline.callees()) {
      Node callee = byVersion.get(call.callee());
      if (callee != null && fits(callee, /* isFrequent= */ true)) {
        node.small.add(callee);
      }
      boolean isFrequent = call.ofSite() * FREQUENT >= outline.calls();
      if (callee != null && callee.bytes > 0 && fits(callee, isFrequent)) {
        double share = Math.min(1, (double) LIKELY * call.count() / call.ofSite());
        bytes += share * (callee.bytes - FRAME_BYTES);
        steps += call.count() * callee.stepsPerCall;
        callee.inlinedCalls += call.count();
      } else {
        bytes += CALL_BYTES;
      }
    }
    node.bytes = (int) Math.min(bytes, 1 << 20);
    node.stepsPerCall = steps / outline.calls();
  }

  private static boolean fits(Node callee, boolean isFrequent) {
    int bytecodes = callee.outline.bytecodes();
    return bytecodes == 0
        || (bytecodes <= (isFrequent ? MOST_BYTECODES : FEW_BYTECODES)
            && callee.bytes <= (isFrequent ? MOST_BYTES : FEW_BYTES));
  }
}
