package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import java.lang.ref.ReferenceQueue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import jdk.internal.loader.ClassLoaders;
import org.jspecify.annotations.Nullable;

/**
 * The class loaders that have been met, and the one that each label stands for. After a redeploy
 * two loaders have one label: they are twins.
 */
public final class Loaders {
  static final long DATA = Raw.i4(Libjvm.symbol(Unexported.CLASS_LOADER_LOADER_DATA_OFFSET));

  /** {@code ClassLoaderData::holder}, which also marks the loader as in use. */
  static final long KEEP_ALIVE = Libjvm.symbol(Unexported.CLASS_LOADER_DATA_HOLDER);

  private static final long HEAD = VmTables.offset("ClassLoaderDataGraph::_head");
  private static final long NEXT = VmTables.offset("ClassLoaderData::_next");
  private static final long SURVEY = survey();
  private static final long LOADER_AT = loaderAt();

  /** A service that makes more loaders than this between two looks may have one passed over. */
  private static final int SURVEYED = 256;

  private final ReferenceQueue<@Nullable ClassLoader> unloaded = new ReferenceQueue<>();
  private final VmLoader boot = new VmLoader(null, VmLoader.BOOT, 0, unloaded);
  private final Map<String, VmLoader> byLabel = new HashMap<>();
  private final Map<Long, VmLoader> byData = new HashMap<>();
  private final long survey = Raw.allocate((long) Long.BYTES * SURVEYED);

  public Loaders() {
    byLabel.put(VmLoader.BOOT, boot);
    for (String label : new String[] {VmLoader.PLATFORM, VmLoader.APP}) {
      ClassLoader loader =
          label.equals(VmLoader.APP)
              ? ClassLoaders.appClassLoader()
              : ClassLoaders.platformClassLoader();
      byLabel.put(label, new VmLoader(loader, label, 0, unloaded));
    }
  }

  /** The loader that has defined a class. */
  public VmLoader of(Class<?> type) {
    ClassLoader loader = type.getClassLoader();
    return loader == null ? boot : of(loader);
  }

  public @Nullable VmLoader labelled(String label) {
    VmLoader loader = byLabel.get(label);
    if (loader == null || loader.isUnloaded()) {
      return null;
    }
    loader.named = true;
    return loader;
  }

  /** Has a label stand for this loader from now on. Returns the one that it stood for. */
  public @Nullable VmLoader prefer(VmLoader loader) {
    return byLabel.put(loader.label, loader);
  }

  /** The loaders that have defined classes and that this has not given before, the oldest first. */
  public List<VmLoader> discover() {
    forgetUnloaded();
    long count = Native.run(SURVEY, null, null, survey, SURVEYED);
    List<VmLoader> found = new ArrayList<>(0);
    for (long at = survey + Long.BYTES * (count - 1); at >= survey; at -= Long.BYTES) {
      VmLoader known = byData.get(Raw.word(at));
      if ((known == null || !known.discovered || known.isUnloaded())
          && Native.fetch(LOADER_AT, null, null, Raw.word(at), 0) instanceof ClassLoader loader
          && VmLoader.labelOf(loader) != null) {
        VmLoader added = of(loader);
        byData.put(Raw.word(at), added);
        added.discovered = true;
        found.add(added);
      }
    }
    return found;
  }

  private VmLoader of(ClassLoader loader) {
    VmLoader known = known(loader);
    if (known == null) {
      forgetUnloaded();
      String label = Objects.requireNonNullElse(VmLoader.labelOf(loader), "");
      known = new VmLoader(loader, label, Raw.UNSAFE.getLong(loader, DATA), unloaded);
      byData.put(known.data, known);
    }
    return known;
  }

  /** A label that an entry has named stays, so that {@link #prefer} can tell of its successor. */
  private void forgetUnloaded() {
    while (unloaded.poll() instanceof VmLoader gone) {
      byData.remove(gone.data, gone);
      if (!gone.named) {
        byLabel.remove(gone.label, gone);
      }
    }
  }

  private @Nullable VmLoader known(ClassLoader loader) {
    if (loader == ClassLoaders.appClassLoader() || loader == ClassLoaders.platformClassLoader()) {
      return byLabel.get(
          loader == ClassLoaders.appClassLoader() ? VmLoader.APP : VmLoader.PLATFORM);
    }
    VmLoader known = byData.get(Raw.UNSAFE.getLong(loader, DATA));
    return known != null && known.refersTo(loader) ? known : null;
  }

  /** Lists the VM's records of the newest loaders, up to a number, and gives how many. */
  private static long survey() {
    VmProcedure vm = new VmProcedure();
    Procedure p = vm.code;
    Word count = p.variable(Word.ZERO);
    Word data = p.load(Word.of(HEAD), 0);
    Label next = p.label();
    Label loop = p.here();
    vm.giveIfZero(p.load(data, NEXT), count); // The boot loader's comes last.
    vm.giveIfZero(p.subtract(vm.b, count), count);
    p.jumpUnlessZero(p.load(data, "ClassLoaderData::_has_class_mirror_holder", 1), next);
    p.store(p.add(vm.a, p.shift(count, 3)), 0, data);
    p.set(count, p.add(count, 1));
    p.mark(next);
    p.set(data, p.load(data, NEXT));
    p.jump(loop);
    return vm.finish();
  }

  /** Gives the loader of a record, if that is still in the VM's list. */
  private static long loaderAt() {
    VmProcedure vm = new VmProcedure();
    Procedure p = vm.code;
    Word data = p.load(Word.of(HEAD), 0);
    Label found = p.label();
    Label loop = p.here();
    vm.giveIfZero(data, Word.ZERO);
    p.jumpIf(data, Test.EQUAL, vm.a, found);
    p.set(data, p.load(data, NEXT));
    p.jump(loop);
    p.mark(found);
    vm.give(p.call(VmProcedure.MAKE_HANDLE, p.call(KEEP_ALIVE, data)));
    return vm.finish();
  }
}
