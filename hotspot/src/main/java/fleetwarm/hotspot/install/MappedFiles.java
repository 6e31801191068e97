package fleetwarm.hotspot.install;

import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmSymbol;

/**
 * The tripwire for the first file that the service maps. After a fault in such a file the
 * interpreter throws at once, but compiled code goes on with a wrong value. So the shared code that
 * reaches memory outside the heap is discarded as the VM links the JDK's one method that maps.
 */
public final class MappedFiles {
  private static final String HOLDER = "sun/nio/ch/UnixFileDispatcherImpl";
  private static final String METHOD = "map0";
  private static final String DESCRIPTOR = "(Ljava/io/FileDescriptor;IJJZ)J";
  private static final long IS_TRIPPED = Raw.allocate(Long.BYTES);

  private MappedFiles() {}

  /** Whether the service has asked the JDK to map a file, even before the hook was set. */
  public static boolean mayExist(Vm vm) {
    if (Raw.UNSAFE.getLongVolatile(null, IS_TRIPPED) != 0) {
      return true;
    }
    Class<?> holder = vm.loaders.of(Object.class).asked(HOLDER);
    if (holder == null) {
      return false;
    }
    VmMethod maps = vm.classOf(holder).method(METHOD, DESCRIPTOR);
    long isLinked = Libjvm.symbol(Unexported.METHOD_HAS_NATIVE_FUNCTION);
    return maps == null || (byte) Native.call(isLinked, maps.address, 0, 0) != 0;
  }

  /** Takes the function of {@link Reliances#discarder}. */
  static void watch(Detours detours, long discard) {
    Procedure p = new Procedure();
    Label other = p.label();
    Word method = p.argument(0);
    Word holder = MethodNames.nameOfHolder(p, method);
    p.jumpIf(holder, Test.UNEQUAL, Word.of(VmSymbol.intern(HOLDER)), other);
    p.jumpIf(MethodNames.nameOf(p, method), Test.UNEQUAL, Word.of(VmSymbol.intern(METHOD)), other);
    p.store(Word.of(IS_TRIPPED), 0, Word.ONE);
    p.call(discard, Word.of(Reliances.NO_MAPPED_FILE));
    p.mark(other);
    p.passTo(Detours.callee(Hook.LINKED_NATIVE));
    detours.redirect(Hook.LINKED_NATIVE, p.finish());
  }
}
