package fleetwarm.hotspot.capture;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.record.Compilation;
import fleetwarm.hotspot.vm.Unsigned5;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmSite;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads C2's table of the methods that are under way at each call, poll and trap in the code. The
 * blob's header must still be C2's.
 */
final class Scopes {
  private static final int PC_BYTES = VmTables.sizeOf("PcDesc");
  private static final int PC_OFFSET = (int) VmTables.offset("PcDesc::_pc_offset");
  private static final int PC_SCOPE = (int) VmTables.offset("PcDesc::_scope_decode_offset");
  private static final int PC_OBJECTS = (int) VmTables.offset("PcDesc::_obj_decode_offset");

  private final Compilation compilation;
  private final ByteBuffer table;
  private final int firstRow;
  private final int data;

  Scopes(Compilation compilation) {
    this.compilation = compilation;
    table = ByteBuffer.wrap(compilation.parts()[Image.SCOPES]).order(ByteOrder.LITTLE_ENDIAN);
    byte[] blob = compilation.parts()[Image.BLOB];
    firstRow = Raw.UNSAFE.getInt(blob, Raw.BYTES + Header.PCS_OFFSET);
    data = Raw.UNSAFE.getInt(blob, Raw.BYTES + Header.SCOPE_DATA_OFFSET);
  }

  int rows() {
    return (data - firstRow) / PC_BYTES;
  }

  /** A row's place from the start of the code. That of the first row is negative. */
  int placeOf(int row) {
    return table.getInt(firstRow + row * PC_BYTES + PC_OFFSET);
  }

  /** From the innermost method to the compiled one. */
  List<VmMethod> underWayAt(int row) {
    List<VmMethod> methods = new ArrayList<>();
    for (int at = innermostOf(row); at != 0; ) {
      Unsigned5 in = new Unsigned5(table.array(), data + at);
      at = in.next();
      methods.add(methodAt(in.next()));
    }
    return methods;
  }

  /** The call that returns to a place in the code, or null if the table has none. */
  @Nullable VmSite callBefore(int place) {
    for (int row = 0; row < rows(); row++) {
      if (placeOf(row) == place && innermostOf(row) != 0) {
        Unsigned5 in = new Unsigned5(table.array(), data + innermostOf(row));
        in.next();
        VmMethod method = methodAt(in.next());
        int bci = in.next() - 1; // That of a method's entry is -1.
        for (VmSite site : method.bytecode().sites()) {
          if (site.bci == bci && site.isCall()) {
            return site;
          }
        }
      }
    }
    return null;
  }

  /** Each method that has a frame somewhere in the code, once. */
  List<VmMethod> framed() {
    BitSet indexes = new BitSet();
    BitSet seen = new BitSet();
    for (int row = 0; row < rows(); row++) {
      for (int at = innermostOf(row); at != 0 && !seen.get(at); ) {
        seen.set(at);
        Unsigned5 in = new Unsigned5(table.array(), data + at);
        at = in.next();
        indexes.set(in.next());
      }
    }
    List<VmMethod> methods = new ArrayList<>();
    for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
      methods.add(methodAt(index));
    }
    return methods;
  }

  /** Tells whether going back to the interpreter would anywhere have to make an object. */
  boolean hasRemovedObjects() {
    for (int row = 0; row < rows(); row++) {
      if (table.getInt(firstRow + row * PC_BYTES + PC_OBJECTS) != 0) {
        return true;
      }
    }
    return false;
  }

  private int innermostOf(int row) {
    return table.getInt(firstRow + row * PC_BYTES + PC_SCOPE);
  }

  private VmMethod methodAt(int index) {
    return (VmMethod) Objects.requireNonNull(Bets.metadataAt(compilation, index));
  }
}
