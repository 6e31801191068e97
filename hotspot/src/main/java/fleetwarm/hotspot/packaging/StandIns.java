package fleetwarm.hotspot.packaging;

import fleetwarm.hotspot.standin.Flag;
import fleetwarm.hotspot.standin.Latch;
import fleetwarm.hotspot.standin.LockedQueue;
import fleetwarm.hotspot.vm.ClassNames;
import java.util.Map;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.Method;
import org.objectweb.asm.commons.Remapper;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Puts classes that are at hand in place of some of the JDK's. The client and the sharing machine
 * keep the JDK's wherever they have a JVM to themselves.
 */
final class StandIns extends Remapper {
  private static final Map<String, Class<?>> OF_JDK_CLASS =
      Map.of(
          // Verifying ASM's ClassWriter would load it.
          "java/lang/TypeNotPresentException", RuntimeException.class,
          "java/util/concurrent/BlockingQueue", LockedQueue.class,
          "java/util/concurrent/ConcurrentLinkedQueue", LockedQueue.class,
          "java/util/concurrent/LinkedBlockingQueue", LockedQueue.class,
          "java/util/concurrent/CountDownLatch", Latch.class,
          "java/util/concurrent/atomic/AtomicBoolean", Flag.class);

  /** These look at classes that the service may never have asked for their names. */
  private static final String LOOKS_AT_CLASSES =
      "fleetwarm/hotspot/(capture|claims|names|secrets|seeder|vm)/.*";

  StandIns() {
    super(Opcodes.ASM9);
  }

  @Override
  public String map(String name) {
    Class<?> standIn = OF_JDK_CLASS.get(name);
    return standIn == null ? name : Type.getInternalName(standIn);
  }

  /** One of them stands in for an interface too. */
  static void callAsClass(MethodInsnNode call) {
    if (call.itf && call.owner.equals(Type.getInternalName(LockedQueue.class))) {
      call.setOpcode(Opcodes.INVOKEVIRTUAL);
      call.itf = false;
    }
  }

  static void spareNames(String caller, MethodInsnNode call, Remapper names) {
    String standIn = Type.getInternalName(ClassNames.class);
    if (call.owner.equals("java/lang/Class")
        && call.name.equals("getName")
        && caller.matches(LOOKS_AT_CLASSES)
        && !caller.equals(standIn)) {
      call.setOpcode(Opcodes.INVOKESTATIC);
      call.owner = standIn;
      call.desc = "(Ljava/lang/Class;)Ljava/lang/String;";
      call.name = names.mapMethodName(standIn, "of", call.desc);
    }
  }

  /** Fails the build at a call that would not link. */
  @Override
  public String mapMethodName(String owner, String name, String descriptor) {
    Class<?> standIn = OF_JDK_CLASS.get(owner);
    if (standIn != null
        && Stream.concat(
                Stream.of(standIn.getMethods()).map(Method::getMethod),
                Stream.of(standIn.getConstructors()).map(Method::getMethod))
            .noneMatch(new Method(name, descriptor)::equals)) {
      throw new IllegalStateException(
          standIn + " stands in for " + owner + ", and lacks " + name + descriptor);
    }
    return name;
  }
}
