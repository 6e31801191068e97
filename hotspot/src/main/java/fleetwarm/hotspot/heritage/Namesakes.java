package fleetwarm.hotspot.heritage;

import fleetwarm.hotspot.install.OwnCode;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.LongMap;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmLoader;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * This process's classes for the names in a {@link Heritage}, during one look. It loads, links and
 * initializes none.
 */
final class Namesakes {
  private final Heritage heritage;
  private final World world;
  private final @Nullable Class<?>[] found;
  private final LongMap<int[]> keys = new LongMap<>();
  private final BitSet sought = new BitSet();

  Namesakes(Heritage heritage, Vm vm) {
    this.heritage = heritage;
    world = World.untouched(vm);
    found = new Class<?>[heritage.classes()];
    for (VmLoader loader : vm.loaders.discover()) {
      vm.loaders.prefer(loader);
    }
  }

  /** Null unless the class is there, and may have instances by now. */
  @Nullable Class<?> initialized(int number) {
    if (!sought.get(number)) {
      sought.set(number);
      if (world.resolve(heritage.name(number)) instanceof Class<?> type
          && !type.isPrimitive()
          && VmClass.isInitialized(type)) {
        found[number] = type;
      }
    }
    return found[number];
  }

  @Nullable Class<?> ofTheJdk(String internalName) {
    return world.vm.loaders.of(Object.class).asked(internalName);
  }

  /** By its {@link VmMethod#key}. */
  @Nullable VmMethod method(VmClass holder, int key) {
    long klass = VmClass.addressOf(holder.mirror());
    int[] all = keys.get(klass);
    if (all == null) {
      all = holder.keys();
      keys.put(klass, all);
    }
    for (int i = 0; i < all.length; i++) {
      if (all[i] == key) {
        return holder.method(i);
      }
    }
    return null;
  }

  /** An initialized class of the service's or the JDK's. */
  @Nullable VmClass withMembers(int number) {
    Class<?> type = initialized(number);
    return type == null || type.isArray() || OwnCode.has(type) ? null : world.vm.classOf(type);
  }
}
