package fleetwarm.hotspot.heritage;

import fleetwarm.hotspot.contexts.Context;
import fleetwarm.hotspot.contexts.Contexts;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds inherited contexts to this seeder's own. Each goes in once its methods have run and are
 * unchanged, and each of its receivers once that class is initialized. Whether a class fits the
 * call is asked when C2 gets there.
 */
final class ContextGraft {
  private final List<ContextProfile> inherited;
  private final @Nullable Context[] own;
  private final BitSet whole = new BitSet();

  ContextGraft(List<ContextProfile> inherited) {
    this.inherited = inherited;
    own = new Context[inherited.size()];
  }

  void look(ProfileMatcher methods, Namesakes classes, Vm vm) {
    for (int i = whole.nextClearBit(0); i < own.length; i = whole.nextClearBit(i + 1)) {
      ContextProfile old = inherited.get(i);
      Context context = own[i] != null ? own[i] : place(old, methods, vm);
      own[i] = context;
      if (context != null) {
        whole.set(i, addReceivers(old.receivers(), context, classes));
      }
    }
  }

  private @Nullable Context place(ContextProfile old, ProfileMatcher methods, Vm vm) {
    Context parent = old.parent() == ContextProfile.ROOT ? null : own[old.parent()];
    if (parent == null && old.parent() != ContextProfile.ROOT) {
      return null;
    }
    VmMethod method = methods.unchanged(old.method(), vm);
    Context context = method == null ? null : Contexts.at(parent, method, old.bci());
    if (context != null) {
      context.vouch(old.others());
    }
    return context;
  }

  /** It clears each count that it has added, and tells whether none is left. */
  private static boolean addReceivers(int[] receivers, Context context, Namesakes classes) {
    boolean hasAll = true;
    for (int i = 0; i < receivers.length; i += 2) {
      Class<?> type = receivers[i + 1] == 0 ? null : classes.initialized(receivers[i]);
      if (type != null && Graft.mayHaveInstances(type)) {
        context.add(type, receivers[i + 1]);
        receivers[i + 1] = 0;
      }
      hasAll &= receivers[i + 1] == 0;
    }
    return hasAll;
  }
}
