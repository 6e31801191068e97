package fleetwarm.hotspot.packaging;

import static java.nio.charset.StandardCharsets.US_ASCII;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Segments;
import fleetwarm.hotspot.machine.SymbolFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Set;

/** The parts of libjvm.so that {@code heap.so} needs, and its code that finds them. */
final class JvmSymbols {
  enum Needed {
    JAVA_VM(Unexported.MAIN_VM),
    ARGUMENTS(Unexported.GC_CONFIG_ARGUMENTS),
    LIMIT("MaxHeapSize"),
    OLD_LIMIT("MaxOldSize"),
    COMPRESSES("UseCompressedOops"),
    UNIT("HeapAlignment"),
    SYMBOL_BUCKETS("SymbolTableSize"),
    LOWEST_ADDRESS("HeapBaseMinAddress"),
    HIGHEST_WITHOUT_BASE("OopEncodingHeapMax"),
    MOST_COMPRESSED(Unexported.ARGUMENTS_MAX_HEAP_FOR_COMPRESSED_OOPS),
    CREATE_G1(Unexported.G1_ARGUMENTS_CREATE_HEAP),
    CREATE_SERIAL(Unexported.SERIAL_ARGUMENTS_CREATE_HEAP),
    CREATE_PARALLEL(Unexported.PARALLEL_ARGUMENTS_CREATE_HEAP),
    POOLS(Unexported.MEMORY_SERVICE_POOLS_LIST),
    HEAP_USAGE(Unexported.COLLECTED_HEAP_MEMORY_USAGE),
    G1_USAGE(Unexported.G1_COLLECTED_HEAP_MEMORY_USAGE),
    G1_OLD(Unexported.G1_OLD_GEN_POOL_GET_MEMORY_USAGE),
    SERIAL_OLD(Unexported.TENURED_GENERATION_POOL_GET_MEMORY_USAGE),
    PARALLEL_OLD(Unexported.PS_GENERATION_POOL_GET_MEMORY_USAGE),
    START_THREAD(Unexported.OS_CREATE_THREAD),
    STACK_SIZE(Unexported.OS_POSIX_GET_INITIAL_STACK_SIZE),
    ATTACH_THREAD(Unexported.OS_CREATE_ATTACHED_THREAD),
    MASK_SIGNALS(Unexported.POSIX_SIGNALS_HOTSPOT_SIGMASK),
    NATIVES_OF_UNSAFE(Unexported.UNSAFE_METHODS),
    NATIVES_OF_HANDLES(Unexported.MHN_METHODS),
    FIND_BY_FIELD(Unexported.UNSAFE_STATIC_FIELD_OFFSET0),
    FIND_BY_NAME(Unexported.UNSAFE_OBJECT_FIELD_OFFSET1),
    FIND_BY_MEMBER(Unexported.MHN_STATIC_FIELD_OFFSET),
    FIND_IN_OBJECTS_BY_FIELD(Unexported.UNSAFE_OBJECT_FIELD_OFFSET0),
    FIND_IN_OBJECTS_BY_MEMBER(Unexported.MHN_OBJECT_FIELD_OFFSET),
    ID_BY_NAME(Unexported.JNI_GET_FIELD_ID),
    ID_BY_FIELD(Unexported.JNI_FROM_REFLECTED_FIELD),
    FIELD_BY_NAME(Unexported.INSTANCE_KLASS_FIND_FIELD),
    FIELD_BY_INDEX(Unexported.INSTANCE_KLASS_FIELD),
    FIND_NATIVE(Unexported.NATIVE_LOOKUP_LOOKUP),
    BIND_NATIVE(Unexported.METHOD_SET_NATIVE_FUNCTION),
    REGISTER_NATIVES(Unexported.JNI_REGISTER_NATIVES),
    REGISTER_NATIVE(Unexported.METHOD_REGISTER_NATIVE),
    LOAD_LIBRARY(Unexported.JVM_LOAD_LIBRARY),
    OPEN_LIBRARY(Unexported.OS_DLL_LOAD),
    START_DOWNCALLS(Unexported.JVM_REGISTER_NATIVE_ENTRY_POINT_METHODS),
    CLASSES_LOADER(Unexported.CLASS_CLASS_LOADER_OFFSET),
    GET_REFERENCE(Unexported.UNSAFE_GET_REFERENCE),
    TOOL_FUNCTIONS(Unexported.JVMTI_INTERFACE),
    GET_LONG(Unexported.UNSAFE_GET_LONG),
    GET_INT(Unexported.UNSAFE_GET_INT),
    FIRST_STATIC(Unexported.INSTANCE_MIRROR_KLASS_OFFSET_OF_STATIC_FIELDS),
    FIELDS_CLASS(Unexported.FIELD_CLAZZ_OFFSET),
    FIELDS_NAME(Unexported.FIELD_NAME_OFFSET),
    MEMBERS_CLASS(Unexported.MEMBER_NAME_CLAZZ_OFFSET),
    MEMBERS_NAME(Unexported.MEMBER_NAME_NAME_OFFSET),
    MEMBERS_FLAGS(Unexported.MEMBER_NAME_FLAGS_OFFSET),
    MAX_MEMORY(Unexported.JVM_MAX_MEMORY),
    TOTAL_MEMORY(Unexported.JVM_TOTAL_MEMORY),
    FREE_MEMORY(Unexported.JVM_FREE_MEMORY),
    CREATE_Z(Unexported.Z_ARGUMENTS_CREATE_HEAP),
    Z_USAGE(Unexported.Z_COLLECTED_HEAP_MEMORY_USAGE),
    Z_POOL(Unexported.Z_POOL_GET_MEMORY_USAGE),
    START_METASPACE(Unexported.METASPACE_GLOBAL_INITIALIZE),
    CHOOSE_CLASS_BASE(Unexported.CLASS_POINTERS_INITIALIZE),
    SET_CLASS_BASE(Unexported.CLASS_POINTERS_INITIALIZE_AS_GIVEN),
    CLASS_BASE(Unexported.CLASS_POINTERS_BASE);

    final String symbol;

    Needed(String symbol) {
      this.symbol = symbol;
    }
  }

  /** A JVM may be built without ZGC, and {@link ClassBase} needs JDK 25. They are then 0. */
  private static final Set<Needed> OPTIONAL =
      Set.of(
          Needed.CREATE_Z,
          Needed.Z_USAGE,
          Needed.Z_POOL,
          Needed.START_METASPACE,
          Needed.CHOOSE_CLASS_BASE,
          Needed.SET_CLASS_BASE,
          Needed.CLASS_BASE);

  private static final int CALL = 0xE8;
  private static final int CALL_BYTES = 5;

  private final SharedObject library;
  private final int addresses;
  private final int mapFile;
  private final int overwrite;
  private final int isSound;

  JvmSymbols(SharedObject library) {
    this.library = library;
    addresses = library.variable(2 * Needed.values().length);
    SymbolFile file =
        new SymbolFile() {
          @Override
          protected Word call(Procedure p, String function, Word... values) {
            return library.call(p, function, values);
          }
        };
    mapFile = library.addHidden(file.write());
    isSound = library.addHidden(SymbolFile.isSound());
    Segments segments =
        new Segments() {
          @Override
          protected Word call(Procedure p, String function, Word... values) {
            return library.call(p, function, values);
          }
        };
    overwrite = library.addHidden(segments.write());
  }

  /** For a procedure whose first argument is the {@code JavaVM}. It jumps unless it finds all. */
  void find(Procedure p, Label failed) {
    readTable(p, failed);
    for (Needed needed : Needed.values()) {
      if (!OPTIONAL.contains(needed)) {
        p.jumpIfZero(addressOf(p, needed), failed);
      }
    }
    // The file may have been replaced since it was loaded.
    p.jumpIf(addressOf(p, Needed.JAVA_VM), Test.UNEQUAL, p.argument(0), failed);
  }

  /** Reads the symbol table of the file that has the procedure's first argument: libjvm.so. */
  private void readTable(Procedure p, Label failed) {
    Label unmap = p.label();
    Word info = p.buffer(4 * Long.BYTES);
    p.jumpIfZero(p.low(library.call(p, "dladdr", p.argument(0), info), 4), failed);
    Word file = p.buffer(SymbolFile.BYTES);
    p.jumpIfZero(
        p.call(library.address(p, mapFile), p.load(info, 0), p.load(info, 8), file), failed);
    Word names = p.load(file, SymbolFile.NAMES);
    Word row = p.load(file, SymbolFile.ROWS);
    Word end = p.load(file, SymbolFile.ROWS_END);
    Label nextRow = p.here();
    p.set(row, p.add(row, 24));
    p.jumpIf(row, Test.NOT_BELOW, end, unmap);
    Word name = p.add(names, p.load(row, 0, 4));
    for (Needed needed : Needed.values()) {
      if (needed.symbol.isEmpty()) {
        continue;
      }
      Label other = p.label();
      jumpUnlessNamed(p, name, needed.symbol, other);
      p.jumpIfZero(p.call(library.address(p, isSound), p.load(info, 8), row), other);
      library.store(p, placeOf(needed), p.add(p.load(info, 8), p.load(row, 8)));
      library.store(p, placeOf(needed) + Long.BYTES, p.load(row, 16));
      p.mark(other);
    }
    p.jump(nextRow);
    p.mark(unmap);
    library.call(p, "munmap", p.load(file, SymbolFile.START), p.load(file, SymbolFile.LENGTH));
  }

  /** Compares word by word, up to the closing zero. The last word overlaps the one before it. */
  private static void jumpUnlessNamed(Procedure p, Word name, String wanted, Label other) {
    byte[] bytes = Arrays.copyOf(wanted.getBytes(US_ASCII), wanted.length() + 1);
    ByteBuffer words = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    for (int next = 0; next < bytes.length; next += Long.BYTES) {
      int at = Math.min(next, bytes.length - Long.BYTES);
      p.jumpIf(p.load(name, at), Test.UNEQUAL, Word.of(words.getLong(at)), other);
    }
  }

  /** Of its address, which its size follows. */
  @SuppressWarnings("EnumOrdinal")
  private int placeOf(Needed needed) {
    return addresses + 2 * Long.BYTES * needed.ordinal();
  }

  Word addressOf(Procedure p, Needed needed) {
    return library.load(p, placeOf(needed));
  }

  Word endOf(Procedure p, Needed needed) {
    return p.add(addressOf(p, needed), library.load(p, placeOf(needed) + Long.BYTES));
  }

  Word valueOf(Procedure p, Needed needed) {
    return p.load(addressOf(p, needed), 0);
  }

  void jumpUnlessOneOf(Procedure p, Word address, Label other, Needed... wanted) {
    Label found = p.label();
    for (Needed needed : wanted) {
      p.jumpIf(address, Test.EQUAL, addressOf(p, needed), found);
    }
    p.jump(other);
    p.mark(found);
  }

  /** Has a function's first call of another go to the hook. It jumps if that cannot be done. */
  void redirect(Procedure p, Needed caller, Needed original, int hook, Label failed) {
    Word next = p.add(addressOf(p, caller), CALL_BYTES);
    Word end = endOf(p, caller);
    Label search = p.here();
    p.set(next, p.add(next, 1));
    p.jumpIf(end, Test.BELOW, next, failed);
    p.jumpIf(p.load(next, -CALL_BYTES, 1), Test.UNEQUAL, Word.of(CALL), search);
    Word callee = p.add(next, p.withSign(p.load(next, -Integer.BYTES, Integer.BYTES)));
    p.jumpIf(callee, Test.UNEQUAL, addressOf(p, original), search);

    Word distance = p.subtract(library.address(p, hook), next);
    p.jumpIf(p.withSign(distance), Test.UNEQUAL, distance, failed);
    overwrite(p, p.add(next, -Integer.BYTES), distance, Integer.BYTES, failed);
  }

  /** Changes bytes of any loaded library, or jumps. */
  void overwrite(Procedure p, Word address, Word value, int width, Label failed) {
    Word request = p.buffer(Segments.BYTES);
    p.store(request, Segments.ADDRESS, address);
    p.store(request, Segments.VALUE, value);
    p.store(request, Segments.WIDTH, Word.of(width));
    Word outcome = library.call(p, "dl_iterate_phdr", library.address(p, overwrite), request);
    p.jumpIf(p.low(outcome, 4), Test.UNEQUAL, Word.of(Segments.WRITTEN), failed);
  }
}
