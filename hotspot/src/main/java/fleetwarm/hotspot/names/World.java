package fleetwarm.hotspot.names;

import fleetwarm.claims.Fact;
import fleetwarm.hotspot.vm.AwaitedClasses;
import fleetwarm.hotspot.vm.Jdk;
import fleetwarm.hotspot.vm.LongMap;
import fleetwarm.hotspot.vm.Redefined;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmField;
import fleetwarm.hotspot.vm.VmLoader;
import fleetwarm.hotspot.vm.VmMethod;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * This process as claims see it: what each name has turned out to be. That is a class, a {@link
 * VmMethod}, an {@link Address}, what {@link VmField#read} gives, or any object. It keeps none of
 * the service's classes or objects alive.
 */
public final class World {
  /** Names within names. Bytes that nest deeper would only overflow the stack. */
  public static final int MAX_DEPTH = 200;

  /** A place in the VM, or another number that differs between processes. */
  public record Address(long value) {}

  /**
   * The VM tells nobody when a class is initialized or a call linked, so its owner polls with this.
   */
  public final Fact progress = new Fact();

  /** The same for claims that have waited for long, which it polls less often. */
  public final Fact slowProgress = new Fact();

  /** A claim that lacks a class of the service's need not poll. The owner has this look. */
  public final AwaitedClasses awaited = new AwaitedClasses();

  public final Vm vm;
  private final LongMap<Binding> bindings = new LongMap<>();
  private final Set<String> usedLoaders = new HashSet<>();
  private int depth;
  private @Nullable VmLoader lackingLoader;
  private String lackingClass = "";
  boolean preparesTheJdk = true;

  /** What a name was found to be. It refers weakly to an object of the service's. */
  private static final class Binding extends WeakReference<@Nullable Object> {
    /** Another name can be made to have its id. */
    final byte[] spelling;

    /** A {@link VmMethod} or an {@link Address}, or null for such an object. */
    final @Nullable Object own;

    Binding(byte[] spelling, Object value) {
      super(isObject(value) ? value : null);
      this.spelling = spelling;
      own = isObject(value) ? null : value;
    }
  }

  public World(Vm vm) {
    this.vm = vm;
  }

  /** One whose searches for classes do not even load or link those of {@code java.base}. */
  public static World untouched(Vm vm) {
    World world = new World(vm);
    world.preparesTheJdk = false;
    return world;
  }

  /**
   * What a name stands for, or null if it is not there yet. It can throw {@link Redefined}.
   *
   * <p>A name never comes to stand for a second thing, not even once the first is gone, as the
   * verdicts on the first would pass for the second's. A call site's target can change so.
   */
  public @Nullable Object resolve(Name name) {
    long id = name.id();
    Binding known = bindings.get(id);
    if (known != null) {
      return Arrays.equals(known.spelling, name.encoded()) ? valueOf(known) : null;
    } else if (depth == MAX_DEPTH) {
      return null;
    }
    Object value;
    depth++;
    try {
      value = name.find(this);
    } finally {
      depth--;
    }
    if (value != null && value != VmField.NULL && !(value instanceof VmField.Bits)) {
      if (bindings.get(id) != null) {
        return null; // A part of the name has its id.
      }
      bindings.put(id, new Binding(name.encoded(), value));
    }
    return value;
  }

  /** What the name with this id was found to be, or null if it was not, or has been unloaded. */
  public @Nullable Object valueOf(long id) {
    Binding known = bindings.get(id);
    return known == null ? null : valueOf(known);
  }

  private @Nullable Object valueOf(Binding known) {
    if (known.own != null) {
      return known.own instanceof VmMethod method && !method.holder.pin() ? null : known.own;
    }
    Object value = known.get();
    // A literal that was collected is as good when the service has interned its text again.
    return value == null && known.spelling[0] == Names.LITERAL
        ? Names.decode(known.spelling).find(this)
        : value;
  }

  /** Tells whether the name with this id has been found, and is a {@link Literal}. */
  public boolean isLiteral(long id) {
    Binding known = bindings.get(id);
    return known != null && known.spelling[0] == Names.LITERAL;
  }

  /** Tells whether what was found is one of the service's objects. */
  public static boolean isObject(Object found) {
    return found != VmField.NULL
        && !(found instanceof VmField.Bits)
        && !(found instanceof VmMethod)
        && !(found instanceof Address);
  }

  /** Null for an array or a primitive too. */
  public @Nullable VmClass classOf(Name name) {
    return resolve(name) instanceof Class<?> type && !type.isArray() && !type.isPrimitive()
        ? vm.classOf(type)
        : null;
  }

  /** A method whose bytecode can be read. */
  public @Nullable VmMethod linkedMethod(Name name) {
    return resolve(name) instanceof VmMethod method
            && (preparesTheJdk
                ? Jdk.link(method.holder.mirror())
                : VmClass.isLinked(method.holder.mirror()))
        ? method
        : null;
  }

  /** Begins a check, after which {@link #arrivalOfLacking} tells what that has lacked. */
  public void forgetLacking() {
    lackingLoader = null;
  }

  /** The arrival of the class that a search has lacked, or null if there is none to wait for. */
  public @Nullable Fact arrivalOfLacking() {
    return lackingLoader == null ? null : awaited.arrivalOf(lackingLoader, lackingClass);
  }

  void noteLacking(VmLoader loader, String internalName) {
    lackingLoader = loader;
    lackingClass = internalName;
  }

  /** The loader that a label stands for, or null if there is none yet. */
  public @Nullable VmLoader loader(String label) {
    VmLoader loader = vm.loaders.labelled(label);
    if (loader != null && !loader.isBuiltIn()) {
      usedLoaders.add(label);
    }
    return loader;
  }

  /** Tells whether anything that it has found may rest on which loader a label stood for. */
  public boolean hasUsed(String label) {
    return usedLoaders.contains(label);
  }

  /** How many names it remembers. */
  public int size() {
    return bindings.size();
  }
}
