package fleetwarm.runtime.model;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_PROTECTED;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Method resolution and selection for one module (JVMS 5.4.3.3 to 5.4.6). Calls and hierarchy
 * claims both ask here, so they cannot disagree.
 */
public final class Dispatch {
  private static final Routine[] EMPTY = new Routine[2];

  private final GuestModule module;

  /** Pairs of a resolved routine and its target, hashed without probing. Guest thread only. */
  private @Nullable Routine[] cache = EMPTY;

  private int misses;

  Dispatch(GuestModule module) {
    this.module = module;
  }

  /** Finds the routine that a reference to this module names. */
  public @Nullable Routine resolve(String name, String descriptor) {
    if (name.equals("<init>")) {
      return module.declaredRoutine(name, descriptor);
    }
    for (GuestModule owner = module; owner != null; owner = owner.superclass) {
      Routine declared = owner.declaredRoutine(name, descriptor);
      if (declared != null) {
        return declared;
      }
    }
    List<Routine> inherited = mostSpecific(name, descriptor);
    List<Routine> defaults = withoutAbstract(inherited);
    return defaults.size() == 1 ? defaults.get(0) : inherited.isEmpty() ? null : inherited.get(0);
  }

  /**
   * Returns what a call of {@code resolved} runs on an instance of this module. An abstract result
   * means an {@code AbstractMethodError}, and null an {@code IncompatibleClassChangeError}.
   */
  public @Nullable Routine select(Routine resolved) {
    if (!module.isSubtypeOf(resolved.module)) {
      return null;
    }
    if (resolved.is(ACC_PRIVATE)) {
      return resolved;
    }
    for (GuestModule owner = module; owner != null; owner = owner.superclass) {
      Routine declared = owner.declaredRoutine(resolved.name, resolved.descriptor);
      if (declared != null && overrides(declared, resolved)) {
        return declared;
      }
    }
    List<Routine> inherited = mostSpecific(resolved.name, resolved.descriptor);
    List<Routine> defaults = withoutAbstract(inherited);
    if (defaults.isEmpty()) {
      return inherited.isEmpty() ? null : inherited.get(0);
    }
    return defaults.size() == 1 ? defaults.get(0) : null;
  }

  /** Does what {@link #select} does, quickly. Guest thread only. */
  public @Nullable Routine selectCached(Routine resolved) {
    @Nullable Routine[] table = cache;
    int index = resolved.dispatchHash & (table.length - 2);
    return table[index] == resolved ? table[index + 1] : selectAndCache(resolved);
  }

  private @Nullable Routine selectAndCache(Routine resolved) {
    // Growing with the misses ends a fight of two routines over one place.
    if (++misses * 4 > cache.length && cache.length < 4096) {
      cache = new Routine[cache.length * 4];
      misses = 0;
    }
    int index = resolved.dispatchHash & (cache.length - 2);
    Routine target = select(resolved);
    cache[index] = resolved;
    cache[index + 1] = target;
    return target;
  }

  private static boolean overrides(Routine lower, Routine upper) {
    if (lower.is(ACC_PRIVATE | ACC_STATIC) || upper.is(ACC_PRIVATE | ACC_STATIC)) {
      return false;
    }
    if (upper.is(ACC_PUBLIC | ACC_PROTECTED) || packageOf(lower).equals(packageOf(upper))) {
      return true;
    }
    // A package-private method can be overridden from outside through one that widens it.
    for (GuestModule between = lower.module.superclass;
        between != null && between != upper.module;
        between = between.superclass) {
      Routine middle = between.declaredRoutine(upper.name, upper.descriptor);
      if (middle != null && overrides(lower, middle) && overrides(middle, upper)) {
        return true;
      }
    }
    return false;
  }

  private static String packageOf(Routine routine) {
    return routine.module.name.substring(0, routine.module.name.lastIndexOf('/') + 1);
  }

  /** Returns the interfaces' declarations that no subinterface among them declares again. */
  private List<Routine> mostSpecific(String name, String descriptor) {
    List<Routine> declared = new ArrayList<>();
    for (GuestModule ancestor : module.ancestors) {
      Routine routine = ancestor.isInterface() ? ancestor.declaredRoutine(name, descriptor) : null;
      if (routine != null && !routine.is(ACC_PRIVATE | ACC_STATIC)) {
        declared.add(routine);
      }
    }
    List<Routine> result = new ArrayList<>(declared);
    for (Routine lower : declared) {
      for (Routine upper : declared) {
        if (lower != upper && lower.module.isSubtypeOf(upper.module)) {
          result.remove(upper);
        }
      }
    }
    return result;
  }

  private static List<Routine> withoutAbstract(List<Routine> routines) {
    List<Routine> result = new ArrayList<>();
    for (Routine routine : routines) {
      if (!routine.is(ACC_ABSTRACT)) {
        result.add(routine);
      }
    }
    return result;
  }
}
