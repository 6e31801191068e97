package fleetwarm.hotspot.contexts;

import fleetwarm.hotspot.install.Discards;
import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** This process's profiles by calling context. Like the hooks that use them, they stay for good. */
public final class Contexts {
  private static volatile @Nullable Contexts installed;

  private final ContextTree tree = new ContextTree();
  private final Guesses guesses = new Guesses(tree);
  private final Countdowns countdowns = new Countdowns(CallSampler.assemble(tree));

  private Contexts() {}

  /** Code is right without the hooks too, so a JVM that is built otherwise goes without. */
  public static void install() {
    if (installed != null) {
      return;
    }
    try {
      Contexts contexts = new Contexts();
      contexts.hook();
    } catch (UnsupportedJvm builtOtherwise) {
      // Its code only goes through more tables.
    }
  }

  /** Takes no more samples. It allocates nothing. */
  public static void stopSampling() {
    Contexts contexts = installed;
    if (contexts != null) {
      contexts.countdowns.stop();
    }
  }

  /** Keeps a class from later compiles. Tells whether it may have come into this one from here. */
  public static boolean withhold(Class<?> type, int compileId) {
    Contexts contexts = installed;
    return contexts != null && contexts.guesses.withhold(VmClass.addressOf(type), compileId);
  }

  /** Has a method's later compiles go without guesses. Tells whether this one may have had any. */
  public static boolean withhold(VmMethod method, int compileId) {
    Contexts contexts = installed;
    return contexts != null && contexts.guesses.withhold(method.address, compileId);
  }

  /** Parents come before their children. */
  public static List<Context> all() {
    Contexts contexts = installed;
    List<Context> all = new ArrayList<>();
    for (int i = 0; contexts != null && i < contexts.tree.size(); i++) {
      all.add(new Context(contexts.tree, contexts.tree.node(i)));
    }
    return all;
  }

  /** Finds or adds a root, or the child of another context. Null if that cannot be done now. */
  public static @Nullable Context at(@Nullable Context parent, VmMethod method, int bci) {
    Contexts contexts = installed;
    return contexts == null
        ? null
        : Context.at(contexts.tree, parent == null ? 0 : parent.address, method.address, bci);
  }

  /** Any thread may call this. */
  public static void addStatistics(Map<String, Number> statistics) {
    Contexts contexts = installed;
    statistics.put("calling_contexts", contexts == null ? 0 : contexts.tree.size());
    statistics.put("calls_guessed", contexts == null ? 0 : contexts.guesses.calls());
  }

  /** No class gets into the tree before the hook that takes it out again. */
  private void hook() {
    Detours detours = new Detours();
    detours.redirect(Hook.DEAD_LOADERS, tree.droppingDead(Detours.callee(Hook.DEAD_LOADERS)));
    installed = this;
    long choose = Detours.callee(Hook.WAY_OF_CALL);
    detours.redirect(Hook.WAY_OF_CALL, GuardedCalls.choosing(choose, guesses));
    long emit = Detours.callee(Hook.VIRTUAL_CALL_OF_C1);
    detours.redirect(Hook.VIRTUAL_CALL_OF_C1, countdowns.emitting(emit));
    Discards.outdateProfilingCode();
  }
}
