package fleetwarm.runtime.model;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_PROTECTED;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  // Both under the lock of the modules.
  private final Map<String, Routine> standIns = new HashMap<>();

  /** For each call, how many of the live subtypes, from the first on, select the same routine. */
  private final Map<Routine, Integer> agreeing = new HashMap<>();

  Dispatch(GuestModule module) {
    this.module = module;
  }

  /**
   * Finds the routine that a reference to this module names. For a method that is inherited from or
   * by an interface it is an abstract stand-in that belongs to this module, because the type that a
   * call names decides what the call checks.
   */
  public @Nullable Routine resolve(String name, String descriptor) {
    Routine declared = module.declaredRoutine(name, descriptor);
    if (declared != null || name.equals("<init>")) {
      return declared;
    }
    for (GuestModule owner = module.superclass; owner != null; owner = owner.superclass) {
      declared = owner.declaredRoutine(name, descriptor);
      if (declared != null && !module.isInterface()) {
        return declared;
      }
    }
    boolean ofObject = declared != null && declared.is(ACC_PUBLIC);
    return ofObject || !mostSpecific(name, descriptor).isEmpty() ? standIn(name, descriptor) : null;
  }

  private Routine standIn(String name, String descriptor) {
    synchronized (module.modules) {
      Routine standIn = standIns.get(name + descriptor);
      if (standIn == null) {
        standIn = new Routine(module, ACC_PUBLIC | ACC_ABSTRACT, name, descriptor, 0);
        standIns.put(name + descriptor, standIn);
      }
      return standIn;
    }
  }

  /**
   * Returns what a call of {@code resolved} runs on an instance of this module. An abstract result
   * means an {@code AbstractMethodError}, and null the error of {@link #refusal}.
   */
  public @Nullable Routine select(Routine resolved) {
    if (!module.isSubtypeOf(resolved.module)) {
      return null;
    }
    if (resolved.is(ACC_PRIVATE)) {
      return resolved;
    }
    Routine override = override(resolved);
    if (override == null) {
      return fromInterfaces(resolved);
    }
    return resolved.module.isInterface() && !override.is(ACC_PUBLIC) ? null : override;
  }

  /** Says what is wrong with each abstract method of a supertype that selects nothing to run. */
  public List<String> unimplemented() {
    List<String> problems = new ArrayList<>();
    for (GuestModule ancestor : module.ancestors) {
      for (Routine declared : ancestor.routines) {
        Routine target = declared.is(ACC_ABSTRACT) ? select(declared) : declared;
        if (target == null) {
          problems.add(String.valueOf(refusal(declared).getMessage()));
        } else if (target.is(ACC_ABSTRACT)) {
          problems.add("the class " + module + " does not implement " + target);
        }
      }
    }
    return problems;
  }

  /** Says why {@link #select} found nothing. */
  public LinkException refusal(Routine resolved) {
    Routine override = module.isSubtypeOf(resolved.module) ? override(resolved) : null;
    return override != null
        ? new LinkException(LinkException.ILLEGAL_ACCESS, override + " is not public")
        : new LinkException(
            LinkException.INCOMPATIBLE, module + " has no single implementation of " + resolved);
  }

  /** Returns what a super call runs whose search starts at this module. */
  Routine selectSpecial(Routine resolved) {
    for (GuestModule owner = module; owner != null; owner = owner.superclass) {
      Routine declared = owner.declaredRoutine(resolved.name, resolved.descriptor);
      if (declared != null
          && !declared.isStatic()
          && (owner == module || !module.isInterface() || declared.is(ACC_PUBLIC))) {
        return declared;
      }
    }
    Routine inherited = fromInterfaces(resolved);
    if (inherited == null) {
      throw refusal(resolved);
    }
    return inherited;
  }

  private @Nullable Routine override(Routine resolved) {
    for (GuestModule owner = module; owner != null; owner = owner.superclass) {
      Routine declared = owner.declaredRoutine(resolved.name, resolved.descriptor);
      if (declared != null && overrides(declared, resolved)) {
        return declared;
      }
    }
    return null;
  }

  private @Nullable Routine fromInterfaces(Routine resolved) {
    List<Routine> inherited = mostSpecific(resolved.name, resolved.descriptor);
    List<Routine> defaults = withoutAbstract(inherited);
    if (defaults.isEmpty()) {
      return inherited.isEmpty() ? null : inherited.get(0);
    }
    return defaults.size() == 1 ? defaults.get(0) : null;
  }

  /**
   * Returns a live subtype on whose instances a call runs something else than on those of the
   * first, or null. Each subtype is looked at once, however often this is asked.
   */
  public @Nullable GuestModule dissenter(Routine resolved) {
    synchronized (module.modules) {
      GuestModule first = module.liveSubtype(0);
      Routine target = first == null ? null : first.dispatch.select(resolved);
      int count = agreeing.getOrDefault(resolved, 0);
      GuestModule next = module.liveSubtype(count);
      while (next != null && next.dispatch.select(resolved) == target) {
        next = module.liveSubtype(++count);
      }
      agreeing.put(resolved, count);
      return next;
    }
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
    if (upper.is(ACC_PUBLIC | ACC_PROTECTED) || Access.samePackage(lower.module, upper.module)) {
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
