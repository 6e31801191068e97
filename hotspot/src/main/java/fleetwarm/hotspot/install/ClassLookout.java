package fleetwarm.hotspot.install;

import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.VmLoader;
import fleetwarm.hotspot.vm.VmProcedure;
import java.nio.charset.StandardCharsets;

/** Waits for one loader to have classes of some names. */
public final class ClassLookout extends Lookout {
  private static final long SYMBOL = symbol();
  private static final long LOOK = look();

  public void add(String className, int number) {
    byte[] name = className.replace('.', '/').getBytes(StandardCharsets.UTF_8);
    add(Native.run(SYMBOL, name, null, name.length, 0), number, 0);
  }

  /** Returns how many have arrived. */
  public int look(VmLoader loader) {
    ClassLoader object = loader.get();
    return object == null && !loader.isBuiltIn() ? 0 : look(LOOK, object);
  }

  /** The VM's form of a name, which it then keeps for good. */
  private static long symbol() {
    VmProcedure vm = new VmProcedure();
    Procedure p = vm.code;
    Word copy =
        p.call(
            Libjvm.symbol("_Z23resource_allocate_bytesmN17AllocFailStrategy13AllocFailEnumE"),
            vm.a,
            Word.ZERO);
    p.call(Native.function("memcpy"), copy, p.add(p.load(vm.one, 0), Raw.BYTES), vm.a);
    vm.give(p.call(Libjvm.symbol("_ZN11SymbolTable10new_symbolEPKci"), copy, vm.a));
    return vm.finish();
  }

  private static long look() {
    Looking each = new Looking();
    Procedure p = each.vm.code;
    p.jumpUnlessZero(
        p.call(VmLoader.FIND, each.vm.thread, p.load(each.row, 0), each.vm.one), each.due);
    return each.finish();
  }
}
