package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One thread's view of the JVM's classes, good until an agent redefines one. What it gives can be
 * read until {@link #release}, and again after {@link VmClass#pin}.
 */
public final class Vm {
  /** Where the VM counts redefinitions. It acts on that count, so we only read it. */
  private static final long REDEFINITIONS =
      Libjvm.symbol(Unexported.JVMTI_EXPORT_REDEFINITION_COUNT);

  /** Where we count our discards of code, which outdate a view as a redefinition does. */
  public static final long DISCARDS = Raw.allocate(Long.BYTES);

  public final Loaders loaders;
  private final long redefinitions = redefinitionsSoFar();
  private final LongMap<VmClass> classes = new LongMap<>();
  private final Pins pins = new Pins();

  /** For one digest at a time. */
  final Transcript transcript = new Transcript();

  /** Counts the releases. A class that was pinned before the last one is so no longer. */
  int round = 1;

  /** Claims come class by class, and a class of settings can have hundreds of fields. */
  List<VmField> lastFields = List.of();

  public Vm(Loaders loaders) {
    this.loaders = loaders;
  }

  /** The class, pinned. Not for arrays or primitives. It can throw {@link Redefined}. */
  public VmClass classOf(Class<?> type) {
    long klass = VmClass.addressOf(type);
    VmClass known = classes.get(klass);
    if (known != null && known.refersTo(type)) {
      known.pin();
      return known;
    }
    if (type.isArray() || type.isPrimitive()) {
      throw new IllegalArgumentException(type + " has no members");
    }
    VmClass read = new VmClass(this, type, pin(type));
    classes.put(klass, read);
    return read;
  }

  /** With those that are dead but not yet unloaded. Keep none of them past the next release. */
  public Class<?>[] loadedClasses() {
    pins.hold();
    return LoadedClasses.all();
  }

  /** Takes a map by the addresses of methods, and gives one without those that are gone. */
  public <V> LongMap<V> withoutUnloaded(LongMap<V> byMethod) {
    LongMap<V> kept = new LongMap<>();
    for (Class<?> type : loadedClasses()) {
      if (!type.isArray() && !type.isPrimitive() && VmClass.isLinked(type)) {
        VmClass linked = classOf(type);
        for (int i = 0; i < linked.methodCount(); i++) {
          long address = linked.method(i).address;
          V value = byMethod.get(address);
          if (value != null) {
            kept.put(address, value);
          }
        }
      }
    }
    return kept;
  }

  /** The method at an address, which something else keeps from being freed during this call. */
  public VmMethod methodAt(long address) {
    return classOf(VmMethod.holderOf(address)).methodAt(address);
  }

  /** The method that a {@link VmMethod#id} leads to now, or null if it has been unloaded. */
  public @Nullable VmMethod methodWith(long id) {
    Class<?> holder = VmMethod.holderOfId(id);
    if (holder == null) {
      return null;
    }
    VmMethod method = classOf(holder).methodAt(Raw.UNSAFE.getLongVolatile(null, id));
    if (isStale()) {
      throw new Redefined();
    }
    return method.address == 0 ? null : method;
  }

  /** Lets the classes be unloaded again. Call it before the thread waits or ends. */
  public void release() {
    round++;
    lastFields = List.of();
    pins.release();
  }

  public static long redefinitionsSoFar() {
    return Raw.UNSAFE.getLongVolatile(null, REDEFINITIONS)
        + Raw.UNSAFE.getLongVolatile(null, DISCARDS);
  }

  public static Word redefinitionsSoFar(Procedure p) {
    return p.add(p.load(Word.of(REDEFINITIONS), 0), p.load(Word.of(DISCARDS), 0));
  }

  public long redefinitions() {
    return redefinitions;
  }

  public boolean isStale() {
    return redefinitionsSoFar() != redefinitions;
  }

  /** How many classes it remembers, loaded or not. */
  public int size() {
    return classes.size();
  }

  long pin(Class<?> type) {
    long methods = pins.add(type, redefinitions);
    if (methods == 0) {
      throw new Redefined();
    }
    return methods;
  }
}
