package fleetwarm.hotspot.graal;

import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import jdk.vm.ci.hotspot.HotSpotMemoryAccessProvider;
import jdk.vm.ci.hotspot.HotSpotMetaspaceConstant;
import jdk.vm.ci.meta.Constant;
import jdk.vm.ci.meta.JavaConstant;
import jdk.vm.ci.meta.JavaKind;
import org.jspecify.annotations.Nullable;

/**
 * What Graal learns by reading raw memory: only what follows from a class's shape, an object's
 * class or a literal, all of which are claimed where they enter the compile.
 */
record MemoryAnswers(HotSpotMemoryAccessProvider real, Naming naming)
    implements HotSpotMemoryAccessProvider {
  @Override
  public @Nullable JavaConstant readPrimitiveConstant(
      JavaKind kind, Constant base, long offset, int bits) {
    Object object = Answers.objectOf(base);
    Naming.Known known = object instanceof byte[] ? naming.known(object) : null;
    boolean literal = known != null && known.openness() == Naming.Openness.LITERAL;
    return literal || isInShape(base, offset)
        ? real.readPrimitiveConstant(kind, base, offset, bits)
        : null;
  }

  /** From a class's metadata, JVMCI reads only its {@code Class} object. */
  @Override
  public @Nullable JavaConstant readObjectConstant(Constant base, long offset) {
    return base instanceof HotSpotMetaspaceConstant ? real.readObjectConstant(base, offset) : null;
  }

  @Override
  public @Nullable JavaConstant readNarrowOopConstant(Constant base, long offset) {
    return null;
  }

  @Override
  public @Nullable Constant readKlassPointerConstant(Constant base, long offset) {
    return isInShape(base, offset) || isOwnClass(base, offset)
        ? real.readKlassPointerConstant(base, offset)
        : null;
  }

  @Override
  public @Nullable Constant readNarrowKlassPointerConstant(Constant base, long offset) {
    return isOwnClass(base, offset) ? real.readNarrowKlassPointerConstant(base, offset) : null;
  }

  @Override
  public @Nullable Constant readMethodPointerConstant(Constant base, long offset) {
    return null;
  }

  private static boolean isInShape(Constant base, long offset) {
    return base instanceof HotSpotMetaspaceConstant metadata
        && metadata.asResolvedJavaType() != null
        && VmClass.followsFromShape(Vm.mirrorOf(metadata.asResolvedJavaType()), offset);
  }

  private static boolean isOwnClass(Constant base, long offset) {
    Object object = Answers.objectOf(base);
    return object != null && VmClass.pointsToOwnClass(object, offset);
  }
}
