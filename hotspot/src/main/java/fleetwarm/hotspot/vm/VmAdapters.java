package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.VmTables;
import org.jspecify.annotations.Nullable;

/** The methods that the VM makes for calling handles. It keeps one of each kind and descriptor. */
public final class VmAdapters {
  private static final int FIRST = VmTables.constant("vmIntrinsics::_invokeBasic");
  private static final int LAST = VmTables.constant("vmIntrinsics::_linkToNative");
  private static final long FIND = find();

  private VmAdapters() {}

  public static boolean isAdapter(int intrinsic) {
    return intrinsic >= FIRST && intrinsic <= LAST;
  }

  /** Makes it if need be, which runs no Java code. Null if there is no room for it. */
  public static @Nullable VmMethod of(int intrinsic, String descriptor, Vm vm) {
    long method =
        isAdapter(intrinsic)
            ? Native.run(FIND, null, null, intrinsic, VmSymbol.intern(descriptor))
            : 0;
    return method == 0 ? null : vm.methodAt(method);
  }

  private static long find() {
    VmProcedure vm = new VmProcedure();
    Word method =
        vm.code.call(
            Unexported.SYSTEM_DICTIONARY_FIND_METHOD_HANDLE_INTRINSIC, vm.a, vm.b, vm.thread);
    vm.clearException();
    vm.give(method);
    return vm.finish();
  }
}
