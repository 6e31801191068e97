package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import org.jspecify.annotations.Nullable;

/** What may be done to the JDK's own classes before the service does it, as nobody can tell. */
public final class Jdk {
  private static final long LINK = link();

  private static final long AGENTS = Libjvm.symbol(Unexported.JVMTI_ENV_BASE_HEAD_ENVIRONMENT);

  /** Of JVMTI. {@code start.so} opens one to begin our start, and one to finish it. */
  private static final int OWN_ENVIRONMENTS = 2;

  private Jdk() {}

  /** Tells whether there is an agent besides us. Its transformer could tell who loads a class. */
  public static boolean isWatched() {
    long environment = Raw.UNSAFE.getLongVolatile(null, AGENTS);
    for (int i = 0; i < OWN_ENVIRONMENTS && environment != 0; i++) {
      environment = Raw.word(environment + Unpublished.AGENT_NEXT);
    }
    return environment != 0;
  }

  /** Loads a class of {@code java.base}, without initializing it. */
  public static @Nullable Class<?> load(String name) {
    // The boot loader would load any class of its own, and only then look at the module.
    Module base = Object.class.getModule();
    String inPackage = name.substring(0, Math.max(name.lastIndexOf('.'), 0));
    return base.getPackages().contains(inPackage) ? Class.forName(base, name) : null;
  }

  public static Class<?> type(String name) {
    Class<?> type = load(name);
    if (type == null) {
      throw new UnsupportedJvm("this JDK has no class " + name);
    }
    return type;
  }

  /** Tells whether a class is linked. One of {@code java.base} is so afterwards. */
  public static boolean link(Class<?> type) {
    if (!VmClass.isLinked(type) && isBase(type)) {
      Native.run(LINK, null, null, VmClass.addressOf(type), 0);
    }
    return VmClass.isLinked(type);
  }

  /** Tells whether it is initialized. One of {@code java.base} is, if that runs no code. */
  public static boolean initialize(VmClass type) {
    Class<?> mirror = type.mirror();
    if (!VmClass.isInitialized(mirror)
        && isBase(mirror)
        && (isBoxCache(mirror) || !hasInitializerToRun(type))) {
      Raw.UNSAFE.ensureClassInitialized(mirror);
    }
    return VmClass.isInitialized(mirror);
  }

  public static boolean isBoxCache(Class<?> type) {
    return switch (type.getName()) {
      case "java.lang.Byte$ByteCache",
          "java.lang.Character$CharacterCache",
          "java.lang.Short$ShortCache",
          "java.lang.Integer$IntegerCache",
          "java.lang.Long$LongCache" ->
          true;
      default -> false;
    };
  }

  private static boolean isBase(Class<?> type) {
    return type.getModule() == Object.class.getModule() && !type.isHidden();
  }

  private static boolean hasInitializerToRun(VmClass type) {
    if (VmClass.isInitialized(type.mirror())) {
      return false;
    }
    for (VmClass supertype : type.supertypes()) {
      if (hasInitializerToRun(supertype)) {
        return true;
      }
    }
    return type.method("<clinit>", "()V") != null;
  }

  private static long link() {
    VmProcedure vm = new VmProcedure();
    vm.code.call(Unexported.INSTANCE_KLASS_LINK_CLASS, vm.a, vm.thread);
    vm.clearException();
    return vm.finish();
  }
}
