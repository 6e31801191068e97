package fleetwarm.hotspot.machine;

import java.lang.reflect.Modifier;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import jdk.internal.loader.BootLoader;
import org.jspecify.annotations.Nullable;

/**
 * Calls C functions and the kernel at the cost of a JNI call, with no library of ours. The thread
 * is in native state meanwhile, so collections go on.
 *
 * <p>The native methods here are bound by hand to a few instructions that move the arguments into
 * place. {@code java.lang.foreign} would cost a new process over 100 ms.
 */
public final class Native {
  public static final int PAGE = 4096;
  public static final int READ = 1;
  public static final int WRITE = 2;
  public static final int EXECUTE = 4;
  static final String ALLOW_CODE =
      "Allow memory that is both writable and executable, in SELinux, systemd or the sandbox";
  private static final int ONLY_IF_LOADED = 5;
  private static final int WHOLE_PROCESS = 0;
  static final int MAP = 9;
  private static final int PRIVATE_ANONYMOUS_EXACT = 0x22 | 0x100000;

  private Native() {}

  /** Calls a C function that takes up to six integers or pointers. */
  public static long call(long function, long a, long b, long c, long d, long e, long f) {
    return Bound.call(function, a, b, c, d, e, f);
  }

  public static long call(long function, long a, long b, long c) {
    return Bound.call(function, a, b, c, 0, 0, 0);
  }

  /** Makes a system call. A failure gives the negated {@code errno}. */
  public static long syscall(long number, long a, long b, long c, long d, long e, long f) {
    if (isFiltered((int) number)) {
      throw new IllegalArgumentException("a service may be killed for the system call " + number);
    }
    return Bound.syscall(number, a, b, c, d, e, f);
  }

  /** Whether systemd's usual filter, {@code @system-service}, ends a process that makes a call. */
  private static boolean isFiltered(int number) {
    return switch (number) {
      case 27, 101, 103, 134, 136, 139, 153, 154, 155, 156, 159, 161, 212, 227, 236, 246 -> true;
      case 298, 300, 301, 304, 305, 313, 317, 320, 321, 329, 330, 331, 438 -> true;
      default -> (number > 162 && number < 186) || (number > 334 && number < 434) || number > 441;
    };
  }

  /** Runs a procedure that takes {@code (env, class, procedure, one, other, a, b)} as from JNI. */
  public static long run(
      long procedure, @Nullable Object one, @Nullable Object other, long a, long b) {
    return Bound.run(procedure, one, other, a, b);
  }

  /** The same for one that gives a JNI handle. */
  public static @Nullable Object fetch(
      long procedure, @Nullable Object one, @Nullable Object other, long a, long b) {
    return Bound.fetch(procedure, one, other, a, b);
  }

  /**
   * The address of something that the C library or the JVM exports, as the JVM's own calls find it.
   * A preloaded library comes first: the C library's {@code free} cannot take a block of
   * jemalloc's.
   */
  public static long function(String name) {
    long symbol = Raw.allocate(name);
    long address = call(inTheJdk("dlsym"), WHOLE_PROCESS, symbol, 0);
    Raw.UNSAFE.freeMemory(symbol);
    return address != 0 ? address : inTheJdk(name);
  }

  /** It searches only the JDK's libraries and those that they name, and needs no native call. */
  private static long inTheJdk(String name) {
    long address = BootLoader.getNativeLibraries().find(name);
    if (address == 0) {
      throw new UnsupportedJvm("neither this JVM nor its C library exports " + name);
    }
    return address;
  }

  /** The address of a function of {@code heap.so}, or 0 if the JVM was started without that. */
  public static long ownFunction(String name) {
    long file = Raw.allocate("fleetwarm-heap.so");
    long library = call(function("dlopen"), file, ONLY_IF_LOADED, 0);
    Raw.UNSAFE.freeMemory(file);
    if (library == 0) {
      return 0;
    }
    long symbol = Raw.allocate("fleetwarm_".concat(name));
    long function = call(function("dlsym"), library, symbol, 0);
    Raw.UNSAFE.freeMemory(symbol);
    return function;
  }

  /** Calls such a function that takes nothing. Gives 0 if it is not there. */
  public static long callOwn(String name) {
    long function = ownFunction(name);
    return function == 0 ? 0 : call(function, 0, 0, 0);
  }

  /** A key for a word in each thread. The function, unless it is 0, gets that at a thread's end. */
  public static long newThreadKey(long atEnd) {
    long made = Raw.allocate(Long.BYTES);
    if ((int) call(function("pthread_key_create"), made, atEnd, 0) != 0) {
      throw new UnsupportedJvm("the process has no room for another thread-local");
    }
    return Raw.word(made);
  }

  /** Copies machine code to where it can run, for good, and returns its address. */
  public static long place(byte[] code) {
    return Bound.place(code);
  }

  /** Maps new memory at the start of a page, and tells whether that place was free. */
  static boolean mapIfFree(long page, long bytes, int access) {
    return syscall(MAP, page, bytes, access, PRIVATE_ANONYMOUS_EXACT, -1, 0) == page;
  }

  /** Gives a native method its function, which stands right behind it. */
  public static void bind(Class<?> holder, String name, long code) {
    long klassAt = Raw.i4(VmTables.offset("java_lang_Class::_klass_offset"));
    long klass = Raw.UNSAFE.getLong(holder, klassAt);
    long methods = Raw.word(klass + VmTables.offset("InstanceKlass::_methods"));
    long entries =
        Raw.word(klass + VmTables.offset("InstanceKlass::_constants"))
            + VmTables.sizeOf("ConstantPool");
    long bodyAt = VmTables.offset("Method::_constMethod");
    long nameAt = VmTables.offset("ConstMethod::_name_index");
    long lengthAt = VmTables.offset("Symbol::_length");
    long textAt = VmTables.offset("Symbol::_body");
    String marked = name.concat(Marked.MARK);
    for (int i = 1; i <= Raw.i4(methods); i++) {
      long method = Raw.word(methods + (long) i * Long.BYTES);
      long symbol =
          Raw.word(entries + (long) Long.BYTES * Raw.u2(Raw.word(method + bodyAt) + nameAt));
      String found =
          new String(
              Raw.bytes(symbol + textAt, Raw.u2(symbol + lengthAt)), StandardCharsets.ISO_8859_1);
      if (found.equals(name) || found.equals(marked)) {
        if (!Modifier.isNative(Raw.u2(method + VmTables.offset("Method::_access_flags")))) {
          throw new UnsupportedJvm(
              "another agent has wrapped a native method that we bind",
              "Have that agent skip the package fleetwarm");
        }
        Raw.UNSAFE.putLongVolatile(null, method + VmTables.sizeOf("Method"), code);
      }
    }
  }

  static long exported(String variable) {
    return Raw.word(inTheJdk(variable));
  }

  private static final class Bound {
    /** From JNI's registers and stack to C's registers: all but the fourth argument. */
    private static final String SHIFT =
        "4889cf" + "4c89c6" + "4c89ca" + "4c8b442410" + "4c8b4c2418";

    /** {@code mov r11, rdx}; shift; {@code mov rcx, [rsp+8]; xor eax, eax; jmp r11}. */
    private static final String CALL = "4989d3" + SHIFT + "488b4c2408" + "31c0" + "41ffe3";

    /** {@code mov rax, rdx}; shift; {@code mov r10, [rsp+8]; syscall; ret}. */
    private static final String SYSCALL = "4889d0" + SHIFT + "4c8b542408" + "0f05" + "c3";

    /** {@code jmp rdx}. */
    private static final String RUN = "ffe2";

    private static final int REGION = 16 * PAGE;
    private static final int PRIVATE_ANONYMOUS = 0x22;
    private static final int FIRST_BYTES = 64;

    private static long free;
    private static long end;

    static {
      long first = spareCode();
      Raw.put(first, HexFormat.of().parseHex(SYSCALL));
      bind(Bound.class, "syscall", first);
      bind(Bound.class, "call", place(HexFormat.of().parseHex(CALL)));
      long run = place(HexFormat.of().parseHex(RUN));
      bind(Bound.class, "run", run);
      bind(Bound.class, "fetch", run);
    }

    private Bound() {}

    static native long call(long function, long a, long b, long c, long d, long e, long f);

    static native long syscall(long number, long a, long b, long c, long d, long e, long f);

    static native long run(long code, @Nullable Object one, @Nullable Object other, long a, long b);

    static native @Nullable Object fetch(
        long code, @Nullable Object one, @Nullable Object other, long a, long b);

    static synchronized long place(byte[] code) {
      if (free + code.length > end) {
        long size = Math.max(REGION, code.length);
        long region = syscall(MAP, 0, size, READ | WRITE | EXECUTE, PRIVATE_ANONYMOUS, -1, 0);
        if (region < 0) {
          throw new UnsupportedJvm("the system refuses executable memory", ALLOW_CODE);
        }
        free = region;
        end = region + size;
      }
      long address = free;
      Raw.put(address, code);
      free += (code.length + 15) & ~15;
      return address;
    }

    /** Room for the first call. HotSpot leaves the end of its first blob of stubs unused. */
    private static long spareCode() {
      long stub = Raw.word(VmTables.offset("StubRoutines::_call_stub_return_address"));
      long blob = blobAround(stub);
      long spare = blob + Raw.i4(blob + VmTables.offset("CodeBlob::_data_offset")) - FIRST_BYTES;
      for (int at = -FIRST_BYTES; at < FIRST_BYTES; at += Long.BYTES) {
        if (Raw.word(spare + at) != 0) {
          throw new UnsupportedJvm(
              "its stubs leave no room, or fleetwarm's agent is given twice",
              "Give the agent once, also in JAVA_TOOL_OPTIONS");
        }
      }
      return spare;
    }

    private static long blobAround(long address) {
      long heaps = Raw.word(VmTables.offset("CodeCache::_heaps"));
      long memory = VmTables.offset("CodeHeap::_memory");
      for (int i = 0; i < Raw.i4(heaps); i++) {
        long heap = Raw.word(Raw.word(heaps + Long.BYTES) + (long) i * Long.BYTES);
        long block = Raw.word(heap + memory + VmTables.offset("VirtualSpace::_low"));
        long high = Raw.word(heap + memory + VmTables.offset("VirtualSpace::_high"));
        int shift = Raw.i4(heap + VmTables.offset("CodeHeap::_log2_segment_size"));
        for (long next; block <= address && address < high; block = next) {
          next = block + ((long) Raw.i4(block) << shift);
          if (address < next) {
            return block + VmTables.sizeOf("HeapBlock");
          }
        }
      }
      throw new UnsupportedJvm("its stubs are not in its code cache");
    }
  }
}
