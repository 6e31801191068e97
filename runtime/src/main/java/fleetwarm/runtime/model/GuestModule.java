package fleetwarm.runtime.model;

import fleetwarm.claims.Fact;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;

/** One class, interface or array type. It is also the guest's {@code Class} object. */
public final class GuestModule {
  /** Where a module's bytes came from. The fingerprint covers all but plugins. */
  public enum Origin {
    LIBRARY,
    BUILD,
    PLUGIN
  }

  /** How far initialization has come. It only ever moves forward. */
  public enum State {
    LOADED,
    INITIALIZING,
    INITIALIZED,
    FAILED
  }

  public final Modules modules;

  /** The internal name, such as {@code a/b/C} or {@code [I}. */
  public final String name;

  public final Origin origin;
  public final @Nullable GuestModule superclass;
  public final GuestModule[] interfaces;

  /** See {@link Library#isHostValued}. */
  public final boolean hostValued;

  public final Dispatch dispatch = new Dispatch(this);

  // Set while the module is being loaded, before anybody else can see it.
  @Nullable ConstantPool pool;
  @Nullable GuestModule element;
  Field[] fields = {};
  Routine[] routines = {};
  int primFields;
  int refFields;
  int fieldBytes;
  List<Plugin> plugins = List.of();

  /** The final methods of this class and its superclasses. */
  List<Routine> finalRoutines = List.of();

  /** For the class of an {@code invokedynamic} site, the module that holds the site. */
  @Nullable GuestModule siteHost;

  /** For the class of a reference to another module's method, that module. */
  @Nullable GuestModule siteTarget;

  /** This module and all of its supertypes. */
  final GuestModule[] ancestors;

  State state = State.LOADED;
  @Nullable GuestModule arrayType;
  @Nullable GuestModule nestHost;

  private final int access;
  private final List<GuestModule> liveSubtypes = new ArrayList<>();
  private @Nullable Fact subtypesFact;
  private volatile @Nullable Map<String, Field> fieldsByName;
  private volatile @Nullable Boolean needsVerification;
  private int lastField;

  /** The name and digest of a class file from the plugin path. */
  public record Plugin(String name, byte[] digest) {}

  GuestModule(
      Modules modules,
      String name,
      Origin origin,
      int access,
      @Nullable GuestModule superclass,
      GuestModule[] interfaces) {
    this.modules = modules;
    this.name = name;
    this.origin = origin;
    this.access = access;
    this.superclass = superclass;
    this.interfaces = interfaces;
    this.hostValued = origin == Origin.LIBRARY && modules.library.isHostValued(name);
    List<GuestModule> all = new ArrayList<>();
    all.add(this);
    if (superclass != null) {
      inherit(superclass, all);
      primFields = superclass.primFields;
      refFields = superclass.refFields;
      fieldBytes = superclass.fieldBytes;
    }
    for (GuestModule implemented : interfaces) {
      inherit(implemented, all);
    }
    this.ancestors = all.toArray(new GuestModule[0]);
  }

  private void inherit(GuestModule parent, List<GuestModule> all) {
    for (GuestModule ancestor : parent.ancestors) {
      if (!all.contains(ancestor)) {
        all.add(ancestor);
      }
    }
    dependOn(parent.plugins);
  }

  void dependOn(List<Plugin> more) {
    if (!more.isEmpty()) {
      plugins = new ArrayList<>(plugins);
      plugins.addAll(more);
    }
  }

  /** Returns the plugins whose bytes shape this module: its own, and those of its supertypes. */
  public List<Plugin> plugins() {
    return plugins;
  }

  /** Returns the module whose access rights this one has. */
  GuestModule principal() {
    return siteHost != null ? siteHost : this;
  }

  /**
   * Tells whether this or a supertype is a plugin or fails {@link TypeFlow}. For a site, its target
   * stands in its own place. That is the same in every instance.
   */
  public boolean needsVerification() {
    Boolean known = needsVerification;
    if (known == null) {
      known = !isLibrary() && !isArray() && mayBeStale();
      needsVerification = known;
    }
    return known;
  }

  private boolean mayBeStale() {
    for (GuestModule ancestor : ancestors) {
      if (ancestor != this && ancestor.needsVerification()) {
        return true;
      }
    }
    if (siteHost != null) {
      return siteTarget != null && siteTarget.needsVerification();
    }
    return !plugins.isEmpty() || (!modules.source.isSelfContained(name) && !TypeFlow.passes(this));
  }

  /** Tells whether any of the given access flags is set. */
  public boolean is(int flags) {
    return (access & flags) != 0;
  }

  public boolean isInterface() {
    return is(Opcodes.ACC_INTERFACE);
  }

  public boolean isArray() {
    return name.charAt(0) == '[';
  }

  public boolean isPrimitive() {
    return pool == null && !isArray();
  }

  /** Returns the name of the type of an array of this. */
  public String arrayName() {
    return isArray() ? "[" + name : "[L" + name + ";";
  }

  public boolean isLibrary() {
    return origin == Origin.LIBRARY;
  }

  /** Returns the type of the elements, if this is an array of references. */
  public @Nullable GuestModule element() {
    return element;
  }

  /** Returns the constant pool. An array type has none. */
  public ConstantPool pool() {
    return Objects.requireNonNull(pool);
  }

  public State state() {
    return state;
  }

  public boolean isInitialized() {
    return state == State.INITIALIZED;
  }

  /** Tells whether the guest thread may use the module without starting or failing anything. */
  public boolean isUsable() {
    return state == State.INITIALIZED || state == State.INITIALIZING;
  }

  public boolean isSubtypeOf(GuestModule other) {
    for (GuestModule ancestor : ancestors) {
      if (ancestor == other) {
        return true;
      }
    }
    return element != null && other.element != null && element.isSubtypeOf(other.element);
  }

  /** Tells whether this is the named class or a subclass, without loading that class. */
  public boolean extendsNamed(String className) {
    return name.equals(className) || (superclass != null && superclass.extendsNamed(className));
  }

  /**
   * Tells whether initializing this module might fail, run guest code, or intern a string constant.
   */
  public boolean mayRunInitializer() {
    for (GuestModule ancestor : ancestors) {
      if (ancestor.initializer() != null || ancestor.hasStringConstant()) {
        return true;
      }
    }
    return needsVerification();
  }

  private boolean hasStringConstant() {
    for (Field field : fields) {
      if (field.isStatic() && field.index != 0 && field.kind == Kinds.REFERENCE) {
        return true;
      }
    }
    return false;
  }

  public @Nullable Routine initializer() {
    return declaredRoutine("<clinit>", "()V");
  }

  /** Tells whether this interface is initialized along with the classes that implement it. */
  public boolean declaresDefaultMethod() {
    for (Routine routine : routines) {
      if (!routine.is(Opcodes.ACC_STATIC | Opcodes.ACC_ABSTRACT)) {
        return true;
      }
    }
    return false;
  }

  /** Finds a field by name alone, which is unique in what javac writes. */
  public @Nullable Field declaredField(String fieldName) {
    if (fieldsByName == null) {
      Map<String, Field> byName = new HashMap<>();
      for (Field field : fields) {
        byName.putIfAbsent(field.name(), field);
      }
      fieldsByName = byName;
    }
    return fieldsByName.get(fieldName);
  }

  /**
   * Finds a field by the four bytes that give its name and descriptor in this module's own pool.
   */
  @Nullable Field ownField(int nameAndType) {
    // An initializer goes through the fields in order, so start at the last one found.
    int index = lastField;
    for (int tried = 0; tried < fields.length; tried++) {
      if (fields[index].nameAndType == nameAndType) {
        lastField = index;
        return fields[index];
      }
      index = index + 1 == fields.length ? 0 : index + 1;
    }
    return null;
  }

  public @Nullable Field fieldAt(int position) {
    return position < fields.length ? fields[position] : null;
  }

  public @Nullable Routine declaredRoutine(String routineName, String descriptor) {
    for (Routine routine : routines) {
      if (routine.name.equals(routineName) && routine.descriptor.equals(descriptor)) {
        return routine;
      }
    }
    return isLibrary() ? modules.bridge(this, routineName, descriptor) : null;
  }

  /**
   * Returns one of the subtypes, this one included, that may have instances by now, or null past
   * the last. The list only grows at its end.
   */
  public synchronized @Nullable GuestModule liveSubtype(int position) {
    return position < liveSubtypes.size() ? liveSubtypes.get(position) : null;
  }

  /** Changes when there is another {@link #liveSubtype}. Guest thread only. */
  public Fact subtypesFact() {
    if (subtypesFact == null) {
      subtypesFact = new Fact();
    }
    return subtypesFact;
  }

  void addLiveSubtype(GuestModule subtype) {
    synchronized (this) {
      liveSubtypes.add(subtype);
    }
    if (subtypesFact != null) {
      subtypesFact.changed();
    }
  }

  /** Returns the name that {@code Class.getName} gives. */
  @Override
  public String toString() {
    return name.replace('/', '.');
  }
}
