package fleetwarm.hotspot.vm;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A loaded class or interface, as the VM had it at one moment. Get one from {@link Vm}. */
public final class VmClass {
  private static final long KLASS =
      Natives.CONFIG.getFieldValue("java_lang_Class::_klass_offset", Integer.class);
  private static final long REDEFINITIONS =
      Hidden.offsetOf("java.lang.Class", "classRedefinedCount");
  private static final long NAME = Layout.offset("Klass::_name");
  private static final long ACCESS = Layout.offset("Klass::_access_flags");
  private static final long VM_FLAGS = Layout.offset("Klass::_misc_flags._flags");
  private static final long SIZE = Layout.offset("Klass::_layout_helper");
  private static final long SUPER_CHECK = Layout.offset("Klass::_super_check_offset");
  private static final long HASH_SLOT = Layout.offset("Klass::_hash_slot");
  private static final long SUPER = Layout.offset("Klass::_super");
  private static final long DISPLAY = Layout.offset("Klass::_primary_supers[0]");
  private static final long DISPLAY_END = Layout.offset("Klass::_java_mirror");
  private static final long ELEMENT = Layout.offset("ObjArrayKlass::_element_klass");
  private static final long HEADER_KLASS =
      Natives.CONFIG.getFieldValue(
          "CompilerToVM::Data::oopDesc_klass_offset_in_bytes", Integer.class);
  private static final long POOL = Layout.offset("InstanceKlass::_constants");
  private static final long METHODS = Layout.offset("InstanceKlass::_methods");
  private static final long NEST_HOST = Layout.offset("InstanceKlass::_nest_host_index");

  /** Where a class keeps the byte that becomes {@link #INITIALIZED}. */
  public static final long STATE = Layout.offset("InstanceKlass::_init_state");

  private static final int LINKED = Layout.constant("InstanceKlass::linked");
  public static final int INITIALIZED = Layout.constant("InstanceKlass::fully_initialized");

  final Vm vm;
  final VmPool pool;
  private final Class<?> mirror;
  private final long klass;
  private final int redefinitions;

  @SuppressWarnings("UnusedVariable") // It only has to be reachable.
  private final Object pin;

  private final long methods;
  private final long[] methodKeys;
  private final @Nullable VmMethod[] known;
  private final List<VmField> fields;
  private volatile long shape;
  private volatile @Nullable List<Class<?>> withInitializers;

  VmClass(Vm vm, Class<?> mirror) {
    this.vm = vm;
    this.mirror = mirror;
    klass = addressOf(mirror);
    redefinitions = Layout.MEMORY.getIntVolatile(mirror, REDEFINITIONS);
    pin = Natives.pin(klass);
    pool = new VmPool(Layout.MEMORY.getLong(klass + POOL), Layout.MEMORY.getLong(klass + NAME));
    methods = Layout.MEMORY.getLong(klass + METHODS);
    requireCurrent();
    methodKeys = new long[Layout.MEMORY.getInt(methods)];
    known = new VmMethod[methodKeys.length];
    for (int i = 0; i < methodKeys.length; i++) {
      methodKeys[i] = VmMethod.keyOf(methodAddress(i), pool);
    }
    fields = VmField.of(klass, pool);
    requireCurrent();
  }

  /** The VM's own pointer to a class or array class. */
  public static long addressOf(Class<?> type) {
    return Layout.MEMORY.getLong(type, KLASS);
  }

  /** Tells whether a class has the same name in every process that has it. */
  public static boolean hasStableName(Class<?> type) {
    return !type.isHidden() && type.getSuperclass() != Proxy.class;
  }

  /** Tells whether a class is past the moment in which its loader knows it and the VM does not. */
  static boolean isLoaded(Class<?> type) {
    return stateOf(type) > 0;
  }

  public static boolean isInitialized(Class<?> type) {
    return type.isArray() || type.isPrimitive() || stateOf(type) == INITIALIZED;
  }

  public static boolean isLinked(Class<?> type) {
    return stateOf(type) >= LINKED;
  }

  /** Tells whether a word of a class's metadata is the same wherever its {@link #shape} is. */
  public static boolean followsFromShape(Class<?> type, long offset) {
    if (offset == HASH_SLOT) {
      return !type.isArray() && hasStableName(type);
    }
    if (offset == ELEMENT) {
      return type.isArray() && !type.componentType().isPrimitive();
    }
    return offset == ACCESS
        || offset == VM_FLAGS
        || offset == SIZE
        || offset == SUPER_CHECK
        || offset == SUPER
        || (offset >= DISPLAY && offset < DISPLAY_END);
  }

  /** Tells whether a word of an object points to its class, or to the one that it stands for. */
  public static boolean pointsToOwnClass(Object object, long offset) {
    return offset == HEADER_KLASS || (object instanceof Class && offset == KLASS);
  }

  private static int stateOf(Class<?> type) {
    return Layout.MEMORY.getByteVolatile(null, addressOf(type) + STATE);
  }

  public Class<?> mirror() {
    return mirror;
  }

  /** Links the class if the guest cannot tell, and says whether it is linked. */
  public boolean link() {
    if (!isLinked(mirror) && VmLoader.isQuiet(mirror.getClassLoader())) {
      Natives.link(klass);
    }
    return isLinked(mirror);
  }

  /** This class and its supertypes, as far as they have a static initializer. */
  public List<Class<?>> withInitializers() {
    List<Class<?>> known = withInitializers;
    if (known == null) {
      known = new ArrayList<>();
      if (mirror.getSuperclass() != null) {
        known.addAll(vm.classOf(mirror.getSuperclass()).withInitializers());
      }
      for (Class<?> implemented : mirror.getInterfaces()) {
        known.addAll(vm.classOf(implemented).withInitializers());
      }
      if (method("<clinit>", "()V") != null) {
        known.add(mirror);
      }
      withInitializers = known;
    }
    return known;
  }

  /** Tells whether initializing the class could still run some of the guest's code. */
  boolean hasInitializerToRun() {
    for (Class<?> type : withInitializers()) {
      if (!isInitialized(type)) {
        return true;
      }
    }
    return false;
  }

  /** Marks the class as initialized if that runs no code, and says whether it is initialized. */
  public boolean initializeQuietly() {
    if (!isInitialized(mirror) && !hasInitializerToRun() && link()) {
      Layout.MEMORY.ensureClassInitialized(mirror);
    }
    return isInitialized(mirror);
  }

  /**
   * The digest of all that code relies on without running this class's methods: its loader, flags,
   * layout, members and supertypes, and theirs. Members count in any order, as the VM sorts them
   * differently in each process.
   */
  public long shape() {
    if (shape == 0) {
      shape = digestShape();
    }
    return shape;
  }

  private long digestShape() {
    long digest = Digest.of(vm.loaderOf(mirror).label());
    if (hasStableName(mirror)) {
      digest = Digest.mix(digest, Digest.ofSymbol(Layout.MEMORY.getLong(klass + NAME)));
      digest = Digest.mix(digest, Layout.MEMORY.getByte(klass + HASH_SLOT));
    }
    digest =
        Digest.mix(
            digest, Layout.u2(klass + ACCESS) << 8 | Layout.MEMORY.getByte(klass + VM_FLAGS));
    digest = Digest.mix(digest, Layout.MEMORY.getInt(klass + SIZE));
    digest = Digest.mix(digest, Layout.MEMORY.getInt(klass + SUPER_CHECK));
    int nestHost = Layout.u2(klass + NEST_HOST);
    long members = nestHost == 0 || !isCurrent() ? 0 : pool.digestAt(nestHost);
    for (int i = 0; i < methodKeys.length; i++) {
      members += Digest.mix(methodKeys[i], VmMethod.accessOf(methodAddress(i)));
    }
    for (VmField field : fields) {
      members += field.digest;
    }
    digest = Digest.mix(digest, members);
    if (mirror.getSuperclass() != null) {
      digest = Digest.mix(digest, vm.classOf(mirror.getSuperclass()).shape());
    }
    for (Class<?> implemented : mirror.getInterfaces()) {
      digest = Digest.mix(digest, vm.classOf(implemented).shape());
    }
    return digest;
  }

  /** Null if there is none of that name, or more than one. */
  public @Nullable VmField field(String name) {
    long digest = Digest.of(name);
    VmField found = null;
    for (VmField field : fields) {
      if (field.nameDigest == digest) {
        if (found != null) {
          return null;
        }
        found = field;
      }
    }
    return found;
  }

  public @Nullable VmMethod method(String name, String descriptor) {
    long key = Digest.mix(Digest.of(name), Digest.of(descriptor));
    for (int i = 0; i < methodKeys.length; i++) {
      if (methodKeys[i] == key) {
        return method(i);
      }
    }
    return null;
  }

  public int methodCount() {
    return methodKeys.length;
  }

  public synchronized VmMethod method(int index) {
    VmMethod method = known[index];
    if (method == null) {
      method = new VmMethod(this, methodAddress(index));
      known[index] = method;
    }
    return method;
  }

  @Nullable VmMethod methodAt(long address) {
    for (int i = 0; i < methodKeys.length; i++) {
      if (methodAddress(i) == address) {
        return method(i);
      }
    }
    return null;
  }

  /** Tells whether no agent has redefined the class since this was read. */
  boolean isCurrent() {
    return Layout.MEMORY.getIntVolatile(mirror, REDEFINITIONS) == redefinitions;
  }

  private void requireCurrent() {
    if (!isCurrent()) {
      throw new LinkageError(mirror.getName() + " is being redefined");
    }
  }

  private long methodAddress(int index) {
    return Layout.MEMORY.getLong(methods + Layout.POINTERS + (long) index * Long.BYTES);
  }
}
