package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import java.lang.ref.Reference;
import org.jspecify.annotations.Nullable;

/**
 * The VM's loader constraints, each of which has some loaders mean one class by a name. It drops a
 * constraint when only one of them is left, which is then free to give another class.
 */
public final class Constraints {
  private static final long PARENT = Raw.UNSAFE.objectFieldOffset(ClassLoader.class, "parent");
  private static final long IS_SHARED = isShared();

  private Constraints() {}

  /**
   * Tells whether the constraint that binds a loader to a class lasts as long as that loader. It
   * does if the loader's ancestors have one that shares it, and one that has defined the class.
   */
  public static boolean bindForGood(VmLoader user, String name, Class<?> type) {
    ClassLoader loader = user.get();
    byte[] text = VmSymbol.bytesOf(name);
    boolean isShared = false;
    boolean isDefined = false;
    for (ClassLoader ancestor = loader; ancestor != null; ) {
      ancestor = (ClassLoader) Raw.UNSAFE.getReference(ancestor, PARENT);
      isDefined |= ancestor == type.getClassLoader();
      isShared |=
          Native.run(IS_SHARED, text, new long[] {dataOf(loader), dataOf(ancestor)}, text.length, 0)
              != 0;
    }
    Reference.reachabilityFence(loader);
    return isShared && isDefined;
  }

  /** It is 0 for a loader that the VM has never met, which is in no constraint. */
  private static long dataOf(@Nullable ClassLoader loader) {
    return loader == null
        ? Raw.word(VmClass.addressOf(Object.class) + VmTables.offset("Klass::_class_loader_data"))
        : Raw.UNSAFE.getLong(loader, Loaders.DATA);
  }

  /** Takes a name and its length, and two loaders' records. Gives their constraint, or 0. */
  private static long isShared() {
    VmProcedure vm = new VmProcedure();
    Procedure p = vm.code;
    Word first = p.load(p.load(vm.other, 0), Raw.LONGS);
    Word second = p.load(p.load(vm.other, 0), Raw.LONGS + Long.BYTES);
    Word text = p.add(p.load(vm.one, 0), Raw.BYTES);
    Word name = p.call(Unexported.SYMBOL_TABLE_LOOKUP_ONLY, text, vm.a, p.buffer(4));
    vm.giveIfZero(name, Word.ZERO);
    Word lock = p.valueOf(Unexported.SYSTEM_DICTIONARY_LOCK);
    p.call(Unexported.MUTEX_LOCK, lock);
    Word one = p.call(Unexported.LOADER_CONSTRAINT_TABLE_FIND_LOADER_CONSTRAINT, name, first);
    Word other = p.call(Unexported.LOADER_CONSTRAINT_TABLE_FIND_LOADER_CONSTRAINT, name, second);
    p.call(Unexported.MUTEX_UNLOCK, lock);
    p.call(Unexported.SYMBOL_DECREMENT_REFCOUNT, name);
    vm.giveIfZero(p.subtract(one, other), one);
    return vm.finish();
  }
}
