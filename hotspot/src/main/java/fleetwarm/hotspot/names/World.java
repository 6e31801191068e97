package fleetwarm.hotspot.names;

import fleetwarm.claims.Fact;
import fleetwarm.codec.MalformedException;
import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.vm.CallTarget;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmField;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** This process as claims see it: what each name has turned out to be. */
public final class World implements Image.Symbols {
  /** The VM tells nobody when a class is loaded or initialized, so its owner polls with this. */
  public final Fact progress = new Fact();

  public final Vm vm;
  private final Map<Long, Binding> bindings = new HashMap<>(1 << 14);
  private boolean eager = true;

  /** With no value, the search failed in a way that would only repeat. */
  private record Binding(Name name, @Nullable Object value) {}

  public World(Vm vm) {
    this.vm = vm;
  }

  /**
   * What a name stands for, or null if it is not there yet. It may load and link classes and call
   * sites before the guest would, where the guest cannot tell. It never runs an initializer.
   */
  public @Nullable Object resolve(Name name) {
    Long id = name.id();
    Binding known = bindings.get(id);
    if (known != null) {
      return known.name.equals(name) ? known.value : null;
    }
    try {
      Object value = name.find(this);
      if (value != null) {
        bindings.put(id, new Binding(name, value));
      }
      return value;
    } catch (LinkageError e) {
      bindings.put(id, new Binding(name, null));
      return null;
    }
  }

  /** The same, but only of what the guest has brought about itself. */
  public @Nullable Object peek(Name name) {
    eager = false;
    try {
      return resolve(name);
    } finally {
      eager = true;
    }
  }

  @Override
  public Object valueOf(long id) {
    Binding binding = bindings.get(id);
    if (binding == null || binding.value == null) {
      throw new MalformedException("the code refers to something that no claim names");
    }
    return binding.value;
  }

  /** Tells whether what was found is one of the guest's objects. */
  public static boolean isObject(Object found) {
    return found != VmField.NULL
        && !(found instanceof VmField.Bits)
        && !(found instanceof CallTarget);
  }

  boolean isEager() {
    return eager;
  }

  /** Null for an array or a primitive too. */
  public @Nullable VmClass classOf(Name name) {
    return resolve(name) instanceof Class<?> type && !type.isArray() && !type.isPrimitive()
        ? vm.classOf(type)
        : null;
  }

  /** A method whose bytecode can be read. */
  public @Nullable VmMethod linkedMethod(Name name) {
    if (!(resolve(name) instanceof VmMethod method)) {
      return null;
    }
    return (eager ? method.holder().link() : VmClass.isLinked(method.holder().mirror()))
        ? method
        : null;
  }
}
