package fleetwarm.hotspot.install;

import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.vm.VmLoader;
import fleetwarm.hotspot.vm.VmSymbol;

/** Waits for one loader to have classes of some names. */
public final class ClassLookout extends Lookout {
  private static final long LOOK = look();

  public void add(String className, int number) {
    add(VmSymbol.intern(className.replace('.', '/')), number, 0);
  }

  /** Returns how many have arrived. */
  public int look(VmLoader loader) {
    ClassLoader object = loader.get();
    return object == null && !loader.isBuiltIn() ? 0 : look(LOOK, object);
  }

  private static long look() {
    Looking each = new Looking();
    Procedure p = each.vm.code;
    p.jumpUnlessZero(
        p.call(VmLoader.FIND, each.vm.thread, p.load(each.row, 0), each.vm.one), each.due);
    return each.finish();
  }
}
