package fleetwarm.hotspot.vm;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A method of a loaded class: its bytecode, how much it has run, and the code that it runs now. */
public final class VmMethod implements CallTarget {
  private static final long BODY = Layout.offset("Method::_constMethod");
  private static final long ACCESS = Layout.offset("Method::_access_flags");
  private static final long CODE = Layout.offset("Method::_code");
  private static final long COUNTERS = Layout.offset("Method::_method_counters");
  private static final long PROFILE = Layout.offset("Method::_method_data");
  private static final long NAME = Layout.offset("ConstMethod::_name_index");
  private static final long DESCRIPTOR = Layout.offset("ConstMethod::_signature_index");
  private static final long FLAGS = Layout.offset("ConstMethod::_flags._flags");
  private static final long CODE_SIZE = Layout.offset("ConstMethod::_code_size");
  private static final long MAX_STACK = Layout.offset("ConstMethod::_max_stack");
  private static final long MAX_LOCALS = Layout.offset("ConstMethod::_max_locals");
  private static final long LEVEL = Layout.offset("nmethod::_comp_level");
  private static final long COMPILE_ID = Layout.offset("nmethod::_compile_id");
  private static final long CALLS = Layout.offset("MethodCounters::_invocation_counter");
  private static final long TRAPS =
      Layout.offset("MethodData::_compiler_counters._trap_hist._array[0]");
  private static final long EXITS = TRAPS + Layout.constant("Deoptimization::Reason_array_check");
  private static final int TRAP_KINDS =
      Layout.constant("Deoptimization::Reason_TRAP_HISTORY_LENGTH");

  private static final int HAS_HANDLERS =
      Layout.constant("ConstMethodFlags::_misc_has_exception_table");

  /** Not published, but the field before it is. A wrong offset would only skew the counts. */
  private static final long PROFILED_CALLS =
      Layout.offset("MethodData::_arg_returned") + Long.BYTES;

  /** The level of C2's code, and of ours. */
  public static final int TOP_LEVEL = 4;

  private final VmClass holder;
  private final long address;
  private volatile @Nullable Bytecode bytecode;
  private volatile long digest;

  VmMethod(VmClass holder, long address) {
    this.holder = holder;
    this.address = address;
  }

  static long keyOf(long method, VmPool pool) {
    long body = Layout.MEMORY.getLong(method + BODY);
    return Digest.mix(
        Digest.ofSymbol(pool.symbolAt(Layout.u2(body + NAME))),
        Digest.ofSymbol(pool.symbolAt(Layout.u2(body + DESCRIPTOR))));
  }

  static int accessOf(long method) {
    return Layout.u2(method + ACCESS);
  }

  @Override
  public long address() {
    return address;
  }

  public VmClass holder() {
    return holder;
  }

  public String name() {
    return Layout.textOf(holder.pool.symbolAt(Layout.u2(body() + NAME)));
  }

  public String descriptor() {
    return Layout.textOf(holder.pool.symbolAt(Layout.u2(body() + DESCRIPTOR)));
  }

  public int codeSize() {
    return Layout.u2(body() + CODE_SIZE);
  }

  /** The digest of the method as it was loaded, after any agent. Its class must be linked. */
  public long digest() {
    if (digest == 0) {
      int flags = Layout.MEMORY.getInt(body() + FLAGS);
      long sum = Digest.mix(bytecode().digest(holder.pool), flags);
      sum =
          Digest.mix(
              sum, (long) Layout.u2(body() + MAX_STACK) << 16 | Layout.u2(body() + MAX_LOCALS));
      digest = (flags & HAS_HANDLERS) == 0 ? sum : withHandlers(sum);
    }
    return digest;
  }

  private long withHandlers(long before) {
    long sum = before;
    long handler = Natives.handlersOf(address);
    for (int left = Natives.handlerCountOf(address); left > 0; left--, handler += 8) {
      int caught = Layout.u2(handler + 6);
      sum =
          Digest.mix(
              sum,
              (long) Layout.u2(handler) << 32
                  | (long) Layout.u2(handler + 2) << 16
                  | Layout.u2(handler + 4));
      sum = Digest.mix(sum, caught == 0 ? 0 : holder.pool.digestAt(caught));
    }
    return sum;
  }

  /** The instruction at an offset, or null if none starts there. The class must be linked. */
  public @Nullable VmSite siteAt(int bci) {
    return bytecode().opcodeAt(bci) < 0 ? null : new VmSite(holder, bytecode(), bci);
  }

  /** The offsets of its {@code invokedynamic} instructions. The class must be linked. */
  public List<Integer> dynamicSites() {
    List<Integer> sites = new ArrayList<>();
    Bytecode code = bytecode();
    for (int at = 0; at < code.length(); at = code.next(at)) {
      if (code.u1(at) == Bytecode.INVOKEDYNAMIC) {
        sites.add(at);
      }
    }
    return sites;
  }

  /** Calls in the interpreter and in code that profiles. Optimized code does not count. */
  public long calls() {
    return count(0);
  }

  /** The same for backward jumps. */
  public long jumps() {
    return count(Integer.BYTES);
  }

  private long count(int which) {
    long counters = Layout.MEMORY.getLongVolatile(null, address + COUNTERS);
    long profile = Layout.MEMORY.getLongVolatile(null, address + PROFILE);
    return (counters == 0 ? 0L : Layout.MEMORY.getInt(counters + CALLS + which) >>> 1)
        + (profile == 0 ? 0L : Layout.MEMORY.getInt(profile + PROFILED_CALLS + which) >>> 1);
  }

  /** A number that grows when the method's optimized code meets a path that it left out. */
  public int traps() {
    long profile = Layout.MEMORY.getLongVolatile(null, address + PROFILE);
    int traps = 0;
    for (int kind = 0; profile != 0 && kind < TRAP_KINDS; kind++) {
      traps += Layout.MEMORY.getByte(profile + TRAPS + kind) & 0xFF;
    }
    return traps;
  }

  /**
   * Clears and returns the count of exits that the method's code has been allowed to survive. The
   * VM discards code when it reaches a hundred.
   */
  public int takeExits() {
    long profile = Layout.MEMORY.getLongVolatile(null, address + PROFILE);
    int exits = profile == 0 ? 0 : Layout.MEMORY.getByte(profile + EXITS) & 0xFF;
    if (exits != 0) {
      Layout.MEMORY.putByte(profile + EXITS, (byte) 0);
    }
    return exits;
  }

  /** HotSpot's tier for the code that a call runs now: 0 in the interpreter, 1 to 3 for C1. */
  public int level() {
    long code = Layout.MEMORY.getLongVolatile(null, address + CODE);
    return code == 0 ? 0 : Layout.MEMORY.getByte(code + LEVEL);
  }

  /** HotSpot's number for that code, or 0. */
  public int compileId() {
    long code = Layout.MEMORY.getLongVolatile(null, address + CODE);
    return code == 0 ? 0 : Layout.MEMORY.getInt(code + COMPILE_ID);
  }

  private long body() {
    return Layout.MEMORY.getLong(address + BODY);
  }

  private Bytecode bytecode() {
    Bytecode known = bytecode;
    if (known == null) {
      if (!VmClass.isLinked(holder.mirror())) {
        throw new IllegalStateException(holder.mirror() + " is not linked");
      }
      known = new Bytecode(codeSize() == 0 ? new byte[0] : Natives.bytecodeOf(address));
      bytecode = known;
    }
    return known;
  }
}
