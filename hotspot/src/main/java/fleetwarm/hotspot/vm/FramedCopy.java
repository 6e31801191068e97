package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;
import java.util.Objects;

/**
 * A way from compiled code into {@code System.arraycopy}. For a copy that fails its checks, C2
 * calls an entry of the VM's that throws as if from the caller. That entry takes the same arguments
 * in the same registers, so shared code calls this in its place, and the trace has the top frame.
 */
public final class FramedCopy {
  public static final String NAME = "arraycopy";
  private static final String DESCRIPTOR = "(Ljava/lang/Object;ILjava/lang/Object;II)V";

  /** {@code mov rbx, ID; mov rbx, [rbx]; jmp [rbx + OFFSET]}, as for a call through a handle. */
  private static final String LOAD_ID = "48bb";

  private static final String LOAD_AND_JUMP = "488b1b" + "ffa3";
  private static final int BYTES = 32;

  private static long address;

  private FramedCopy() {}

  /** Where it is in the code cache, or 0 if that has no room. */
  public static synchronized long address(Vm vm) {
    if (address == 0) {
      long id = Objects.requireNonNull(vm.classOf(System.class).method(NAME, DESCRIPTOR)).id();
      long blob = allocate();
      if (blob != 0) {
        ByteBuffer code = ByteBuffer.allocate(BYTES).order(ByteOrder.LITTLE_ENDIAN);
        code.put(HexFormat.of().parseHex(LOAD_ID)).putLong(id);
        code.put(HexFormat.of().parseHex(LOAD_AND_JUMP));
        code.putInt((int) VmTables.offset("Method::_from_compiled_entry"));
        address = VmCode.startOf(blob);
        Raw.put(address, code.array());
      }
    }
    return address;
  }

  private static long allocate() {
    VmProcedure vm = new VmProcedure();
    vm.give(vm.code.call(Unexported.BUFFER_BLOB_CREATE, vm.a, Word.of(BYTES)));
    return Native.run(vm.finish(), null, null, Raw.allocate("fleetwarm's arraycopy"), 0);
  }
}
