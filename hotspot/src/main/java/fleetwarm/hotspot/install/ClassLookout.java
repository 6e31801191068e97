package fleetwarm.hotspot.install;

import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmLoader;
import fleetwarm.hotspot.vm.VmSymbol;

/**
 * Waits for one loader to have linked classes of some names. Until then none of their methods can
 * run, and linking may still replace and free some.
 */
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
    Word name = p.load(each.row, 0);
    each.heed(VmEvents.slotOfLink(p, name));
    Word klass = p.call(VmLoader.FIND, each.vm.thread, name, each.vm.one, Word.ZERO);
    p.jumpIfZero(klass, each.notDue);
    p.jumpIf(p.load(klass, VmClass.STATE, 1), Test.NOT_BELOW, Word.of(VmClass.LINKED), each.due);
    return each.finish();
  }
}
