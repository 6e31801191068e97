package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;

/** How this process packs pointers into 32 bits, and finds the card or region of an object. */
public final class VmEncodings {
  public static final long CLASS_BASE = Raw.word(VmTables.offset("CompressedKlassPointers::_base"));
  public static final int CLASS_SHIFT = Raw.i4(VmTables.offset("CompressedKlassPointers::_shift"));
  public static final long OBJECT_BASE = Raw.word(VmTables.offset("CompressedOops::_base"));
  public static final int OBJECT_SHIFT = Raw.i4(VmTables.offset("CompressedOops::_shift"));

  private VmEncodings() {}

  public static long narrowClass(long klass) {
    return (klass - CLASS_BASE) >>> CLASS_SHIFT;
  }

  /** The address of an object's class. */
  public static Word classOf(Procedure p, Word object) {
    long at = VmTables.offset("oopDesc::_metadata._klass");
    if (!VmFlags.isOn("UseCompressedClassPointers")) {
      return p.load(object, at);
    }
    Word narrow =
        VmFlags.isOn("UseCompactObjectHeaders")
            ? p.shift(p.load(object, 0), -VmTables.constant("markWord::klass_shift"))
            : p.load(object, at, 4);
    return p.add(p.shift(narrow, CLASS_SHIFT), CLASS_BASE);
  }

  public static long cardTable() {
    long barriers = Raw.word(VmTables.offset("BarrierSet::_barrier_set"));
    long table = Raw.word(barriers + VmTables.offset("CardTableBarrierSet::_card_table"));
    return Raw.word(table + VmTables.offset("CardTable::_byte_map_base"));
  }

  /** Of G1. */
  public static int regionShift() {
    return Raw.i4(VmTables.offset("G1HeapRegion::LogOfHRGrainBytes"));
  }
}
