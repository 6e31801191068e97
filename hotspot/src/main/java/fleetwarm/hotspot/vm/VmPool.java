package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Make;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A class's constant pool, and the tables of what its entries have been resolved to. */
public final class VmPool {
  public static final long TAGS = VmTables.offset("ConstantPool::_tags");
  private static final long VERSION = VmTables.offset("ConstantPool::_major_version");
  private static final long CACHE = VmTables.offset("ConstantPool::_cache");
  private static final long CLASSES = VmTables.offset("ConstantPool::_resolved_klasses");
  private static final long POINTERS = VmTables.offset("Array<Method*>::_data");
  private static final long ENTRIES = VmTables.sizeOf("ConstantPool");
  public static final long BYTES = VmTables.offset("Array<u1>::_data");
  private static final long SHORTS = VmTables.offset("Array<u2>::_data");
  private static final long REFERENCES = VmTables.offset("ConstantPoolCache::_resolved_references");
  private static final long REFERENCE_MAP = VmTables.offset("ConstantPoolCache::_reference_map");
  private static final Table FIELDS = new Table("field", "ResolvedFieldEntry");
  private static final Table CALLS = new Table("method", "ResolvedMethodEntry");
  private static final Table DYNAMICS = new Table("indy", "ResolvedIndyEntry");

  static final int CLASS = 7;
  static final int STRING = 8;
  static final int DYNAMIC = 17;
  private static final int UTF8 = 1;
  private static final int INTEGER = 3;
  private static final int FLOAT = 4;
  private static final int LONG = 5;
  private static final int DOUBLE = 6;
  private static final int FIELD = 9;
  private static final int METHOD = 10;
  private static final int INTERFACE_METHOD = 11;
  private static final int NAME_AND_TYPE = 12;
  private static final int METHOD_HANDLE = 15;
  private static final int METHOD_TYPE = 16;
  private static final int INVOKE_DYNAMIC = 18;
  private static final int UNRESOLVED_CLASS = VmTables.constant("JVM_CONSTANT_UnresolvedClass");

  public static final int FAILED_CLASS = VmTables.constant("JVM_CONSTANT_UnresolvedClassInError");
  private static final long FIND_BYTE = Native.function("memchr");

  private final long address;
  private final long ownName;

  VmPool(long address, long ownName) {
    this.address = address;
    this.ownName = ownName;
  }

  int classFileVersion() {
    return Raw.u2(address + VERSION);
  }

  long symbolAt(int index) {
    return Raw.word(entry(index));
  }

  /**
   * Writes what an entry says, wherever it stands in the pool. One that failed to resolve differs
   * from all that did not. Bootstrap methods are left out: claims cover what they made.
   */
  Transcript write(int index, Transcript out) {
    int tag = tagAt(index);
    out.number(tag);
    return switch (tag) {
      case UTF8, STRING -> writeText(index, out);
      case INTEGER, FLOAT -> out.number(Raw.i4(entry(index)));
      case LONG, DOUBLE -> out.number(Raw.word(entry(index)));
      // A generated class's own name differs between processes. No other is empty.
      case CLASS -> symbolAt(high(index)) == ownName ? out.number(0) : writeText(high(index), out);
      case FIELD, METHOD, INTERFACE_METHOD -> write(high(index), write(low(index), out));
      case NAME_AND_TYPE -> writeText(high(index), writeText(low(index), out));
      case METHOD_HANDLE -> write(high(index), out.number(low(index)));
      case METHOD_TYPE -> writeText(low(index), out);
      case DYNAMIC, INVOKE_DYNAMIC -> write(high(index), out);
      default -> out;
    };
  }

  int tagAt(int index) {
    int tag = Raw.u1(Raw.word(address + TAGS) + BYTES + index);
    return tag == UNRESOLVED_CLASS ? CLASS : tag;
  }

  /** Tells whether the VM has failed to resolve this entry's class, which it then always will. */
  boolean hasFailedAt(int index) {
    return tagAt(index) == FAILED_CLASS;
  }

  boolean hasFailed() {
    long tags = Raw.word(address + TAGS);
    return Native.call(FIND_BYTE, tags + BYTES, FAILED_CLASS, Raw.i4(tags)) != 0;
  }

  String classNameAt(int index) {
    return VmSymbol.text(symbolAt(high(index)));
  }

  /** The class that the VM or an archive has resolved an entry to, or null. It never changes. */
  @Nullable Class<?> classAt(int index) {
    if (Raw.UNSAFE.getByteVolatile(null, Raw.word(address + TAGS) + BYTES + index) != CLASS) {
      return null;
    }
    long row = Raw.word(address + CLASSES) + POINTERS + (long) Long.BYTES * low(index);
    return VmClass.mirrorAt(Raw.word(row));
  }

  /** For a reference to a field or method, the entry of its class. */
  int classOfMember(int index) {
    return low(index);
  }

  String memberNameAt(int index) {
    return VmSymbol.text(symbolAt(low(high(index))));
  }

  String descriptorAt(int index) {
    return VmSymbol.text(symbolAt(high(high(index))));
  }

  /** The class of a dynamic entry's bootstrap method, or "" if one of its arguments is computed. */
  String bootstrapClassAt(int index) {
    long start = bootstrapAt(index);
    for (int argument = 0; argument < Raw.u2(start + 2); argument++) {
      if (tagAt(Raw.u2(start + 4 + 2L * argument)) == DYNAMIC) {
        return "";
      }
    }
    return classNameAt(classOfMember(high(Raw.u2(start))));
  }

  List<String> bootstrapTextsAt(int index) {
    List<String> texts = new ArrayList<>();
    long start = bootstrapAt(index);
    for (int argument = 0; argument < Raw.u2(start + 2); argument++) {
      int at = Raw.u2(start + 4 + 2L * argument);
      if (tagAt(at) == STRING || tagAt(at) == CLASS) {
        texts.add(tagAt(at) == CLASS ? classNameAt(at) : VmSymbol.text(symbolAt(at)));
      }
    }
    return texts;
  }

  /** Where the entries of the method, the number of arguments and the arguments stand. */
  private long bootstrapAt(int index) {
    return Bootstraps.rowAt(address, low(index));
  }

  int indexOfField(int row) {
    return Raw.u2(fieldRow(row) + FIELDS.poolIndexAt);
  }

  int indexOfCall(int row) {
    return Raw.u2(callRow(row) + CALLS.poolIndexAt);
  }

  int indexOfDynamic(int row) {
    return Raw.u2(dynamicRow(row) + DYNAMICS.poolIndexAt);
  }

  int indexOfReference(int row) {
    return Raw.u2(Raw.word(cache() + REFERENCE_MAP) + SHORTS + 2L * row);
  }

  long fieldRow(int row) {
    return FIELDS.row(cache(), row);
  }

  long callRow(int row) {
    return CALLS.row(cache(), row);
  }

  long dynamicRow(int row) {
    return DYNAMICS.row(cache(), row);
  }

  /** The object that a constant or a call's appendix has been resolved to, or null. */
  @Nullable Object reference(int row) {
    return VmField.readElement(references(), row);
  }

  /** As in the VM, the first object stays. */
  void resolveReference(int row, Object object) {
    Object[] references = references();
    if (row < references.length) {
      long at =
          Raw.UNSAFE.arrayBaseOffset(Object[].class)
              + (long) row * Raw.UNSAFE.arrayIndexScale(Object[].class);
      Raw.UNSAFE.compareAndSetReference(references, at, null, object);
    }
  }

  private Object[] references() {
    return (Object[]) Roots.at(Raw.word(cache() + REFERENCES));
  }

  private Transcript writeText(int index, Transcript out) {
    return out.symbol(symbolAt(index));
  }

  private long cache() {
    return Raw.word(address + CACHE);
  }

  private long entry(int index) {
    return address + ENTRIES + (long) index * Long.BYTES;
  }

  private int low(int index) {
    return Raw.u2(entry(index));
  }

  private int high(int index) {
    return Raw.u2(entry(index) + 2);
  }

  private static final class Table {
    final long poolIndexAt;

    /** Where the cache points to the rows, or -1 if they follow it. */
    private final long at;

    private final long rowsAt;
    private final long rowBytes;

    Table(String kind, String row) {
      if (Make.HAS_ONE_TABLE_OF_MEMBERS && !kind.equals("indy")) {
        at = -1;
        rowsAt = VmTables.sizeOf("ConstantPoolCache");
        rowBytes = VmTables.sizeOf("ConstantPoolCacheEntry");
        poolIndexAt = VmTables.offset("ConstantPoolCacheEntry::_indices");
        return;
      }
      at = VmTables.offset("ConstantPoolCache::_resolved_" + kind + "_entries");
      rowsAt = VmTables.offset("Array<" + row + ">::_data");
      rowBytes = VmTables.sizeOf(row);
      poolIndexAt = VmTables.offset(row + "::_cpool_index");
    }

    long row(long cache, int index) {
      return (at < 0 ? cache : Raw.word(cache + at)) + rowsAt + rowBytes * index;
    }
  }
}
