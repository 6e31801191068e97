package fleetwarm.hotspot.vm;

import org.jspecify.annotations.Nullable;

/** A class's constant pool, read in place. */
final class VmPool {
  private static final long TAGS = Layout.offset("ConstantPool::_tags");
  private static final long OPERANDS = Layout.offset("ConstantPool::_operands");
  private static final long ENTRIES =
      Natives.CONFIG.getFieldValue("CompilerToVM::Data::sizeof_ConstantPool", Integer.class);

  private static final int UTF8 = 1;
  private static final int INTEGER = 3;
  private static final int FLOAT = 4;
  private static final int LONG = 5;
  private static final int DOUBLE = 6;
  private static final int CLASS = 7;
  private static final int STRING = 8;
  private static final int FIELD = 9;
  private static final int METHOD = 10;
  private static final int INTERFACE_METHOD = 11;
  private static final int NAME_AND_TYPE = 12;
  private static final int METHOD_HANDLE = 15;
  private static final int METHOD_TYPE = 16;
  private static final int DYNAMIC = 17;
  private static final int INVOKE_DYNAMIC = 18;
  private static final int UNRESOLVED_CLASS = Layout.constant("JVM_CONSTANT_UnresolvedClass");

  final long address;
  private final long ownName;

  VmPool(long address, long ownName) {
    this.address = address;
    this.ownName = ownName;
  }

  long symbolAt(int index) {
    return Layout.MEMORY.getLong(entry(index));
  }

  /**
   * The digest of what an entry says, wherever it stands in the pool. One that failed to resolve
   * differs from all that did not. Bootstrap methods are left out: claims cover what they made.
   */
  long digestAt(int index) {
    int tag = tagAt(index);
    long content =
        switch (tag) {
          case UTF8, STRING -> Digest.ofSymbol(symbolAt(index));
          case INTEGER, FLOAT -> Layout.MEMORY.getInt(entry(index));
          case LONG, DOUBLE -> Layout.MEMORY.getLong(entry(index));
          // A generated class's own name differs between processes.
          case CLASS -> symbolAt(high(index)) == ownName ? 0 : digestAt(high(index));
          case FIELD, METHOD, INTERFACE_METHOD, NAME_AND_TYPE ->
              Digest.mix(digestAt(low(index)), digestAt(high(index)));
          case METHOD_HANDLE -> Digest.mix(low(index), digestAt(high(index)));
          case METHOD_TYPE -> digestAt(low(index));
          case DYNAMIC, INVOKE_DYNAMIC -> digestAt(high(index));
          default -> 0;
        };
    return Digest.mix(tag, content);
  }

  boolean isString(int index) {
    return tagAt(index) == STRING;
  }

  boolean isDynamic(int index) {
    return tagAt(index) == DYNAMIC;
  }

  /** For a reference to a field or method: its class and name, as in {@code java/lang/Math.abs}. */
  String memberAt(int index) {
    return Layout.textOf(symbolAt(high(low(index))))
        + "."
        + Layout.textOf(symbolAt(low(high(index))));
  }

  String descriptorAt(int index) {
    return Layout.textOf(symbolAt(high(high(index))));
  }

  /** The bootstrap method of a dynamic call site, or null if it has a computed argument. */
  @Nullable String bootstrapAt(int index) {
    long table = Layout.MEMORY.getLong(address + OPERANDS) + Layout.SHORTS;
    long start = table + 2L * Layout.MEMORY.getInt(table + 4L * low(index));
    for (int argument = 0; argument < Layout.u2(start + 2); argument++) {
      if (isDynamic(Layout.u2(start + 4 + 2L * argument))) {
        return null;
      }
    }
    return memberAt(high(Layout.u2(start)));
  }

  private int tagAt(int index) {
    int tag = Layout.MEMORY.getByte(Layout.MEMORY.getLong(address + TAGS) + Layout.BYTES + index);
    return tag == UNRESOLVED_CLASS ? CLASS : tag;
  }

  private long entry(int index) {
    return address + ENTRIES + (long) index * Long.BYTES;
  }

  private int low(int index) {
    return Layout.u2(entry(index));
  }

  private int high(int index) {
    return Layout.u2(entry(index) + 2);
  }
}
