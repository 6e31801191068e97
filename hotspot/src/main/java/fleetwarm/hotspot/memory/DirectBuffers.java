package fleetwarm.hotspot.memory;

import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.Redefined;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmField;
import fleetwarm.hotspot.vm.VmFlags;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that the operator has set aside for direct buffers, and that those have yet to take.
 */
final class DirectBuffers implements LongSupplier {
  /** A larger size stands for no limit. */
  private static final long MOST_BYTES = 64L << 30;

  private @Nullable AtomicLong reserved;

  @Override
  public long getAsLong() {
    long given = VmFlags.get("MaxDirectMemorySize");
    if (given <= 0 || given > MOST_BYTES) {
      return 0;
    }
    reserved = reserved != null ? reserved : countOfTheJdk();
    return Math.max(0, given - (reserved == null ? 0 : reserved.get()));
  }

  /** Null until the service has made its first one. It loads no class. */
  private static @Nullable AtomicLong countOfTheJdk() {
    Vm vm = new Vm(new Loaders());
    try {
      Class<?> bits = vm.loaders.of(Object.class).asked("java/nio/Bits");
      VmField field = bits == null ? null : vm.classOf(bits).field("RESERVED_MEMORY");
      return field != null
              && Raw.UNSAFE.getReference(bits, field.offset) instanceof AtomicLong count
          ? count
          : null;
    } catch (Redefined e) {
      return null;
    } finally {
      vm.release();
    }
  }
}
