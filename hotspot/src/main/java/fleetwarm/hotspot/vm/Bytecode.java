package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.protocol.Hash;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The instructions of a linked method. The VM has rewritten many opcodes, and made their operands
 * index its own tables.
 */
public final class Bytecode {
  public static final int LDC = 18;
  public static final int LDC2_W = 20;
  public static final int GETSTATIC = 178;
  public static final int PUTSTATIC = 179;
  public static final int PUTFIELD = 181;
  public static final int INVOKEVIRTUAL = 182;
  public static final int INVOKESTATIC = 184;
  public static final int INVOKEINTERFACE = 185;
  public static final int INVOKEDYNAMIC = 186;
  public static final int NEW = 187;

  // From fadd to drem, the instructions on floats and doubles alternate with those on integers.
  public static final int FADD = 98;
  public static final int DREM = 115;
  public static final int IS_FLOATING = 2;

  static final int INVOKEHANDLE = Unpublished.OPCODE_INVOKEHANDLE;
  private static final int LDC_W = 19;
  private static final int IDIV = 108;
  private static final int IREM = 112;
  private static final int IINC = 132;
  private static final int IFEQ = 153;
  private static final int JSR = 168;
  private static final int TABLESWITCH = 170;
  private static final int LOOKUPSWITCH = 171;
  private static final int ANEWARRAY = 189;
  private static final int ATHROW = 191;
  private static final int CHECKCAST = 192;
  private static final int INSTANCEOF = 193;
  private static final int WIDE = 196;
  private static final int MULTIANEWARRAY = 197;
  private static final int IFNULL = 198;
  private static final int GOTO_W = 200;
  private static final int JSR_W = 201;
  private static final int VM_OPCODES = Unpublished.OPCODES;

  /** For each opcode of the VM, as four bytes, the one that a class file has in its place. */
  private static final byte[] OPCODES =
      Raw.bytes(Libjvm.symbol(Unexported.BYTECODES_JAVA_CODE), 4 * VM_OPCODES);

  private static final byte[] LENGTHS =
      Raw.bytes(Libjvm.symbol(Unexported.BYTECODES_LENGTHS), VM_OPCODES);

  private static final int HEADER = VmTables.sizeOf("ConstMethod");
  private static final long WORDS = VmTables.offset("ConstMethod::_constMethod_size");
  private static final long FLAGS = VmTables.offset("ConstMethod::_flags._flags");
  private static final long SIZE = VmTables.offset("ConstMethod::_code_size");
  private static final long MAX_STACK = VmTables.offset("ConstMethod::_max_stack");
  private static final long MAX_LOCALS = VmTables.offset("ConstMethod::_max_locals");
  private static final int HANDLERS = flag("exception_table");
  private static final int THROWS = flag("checked_exceptions");
  private static final int GENERIC = flag("generic_signature");
  private static final int PARAMETERS = flag("method_parameters");
  private static final int ANNOTATIONS =
      flag("method_annotations")
          | flag("parameter_annotations")
          | flag("default_annotations")
          | flag("type_annotations");

  final VmMethod method;
  private final long body;
  private final byte[] bytes;

  Bytecode(VmMethod method, long body) {
    this.method = method;
    this.body = body;
    bytes = Raw.bytes(body + HEADER, sizeOf(body));
  }

  static int sizeOf(long body) {
    return Raw.u2(body + SIZE);
  }

  static int localsOf(long body) {
    return Raw.u2(body + MAX_LOCALS);
  }

  /** The instruction at an offset, or null if none starts there. */
  public @Nullable VmSite siteAt(int bci) {
    int at = 0;
    while (at < bci && at < bytes.length) {
      at = next(at);
    }
    return at == bci && at < bytes.length ? new VmSite(this, at) : null;
  }

  /** The instructions that refer to the constant pool. */
  public List<VmSite> sites() {
    List<VmSite> sites = new ArrayList<>();
    for (int at = 0; at < bytes.length; at = next(at)) {
      if (poolIndex(at) != 0) {
        sites.add(new VmSite(this, at));
      }
    }
    return sites;
  }

  /** Tells whether the next instruction divides whole numbers, or takes their remainder. */
  public boolean dividesAfter(VmSite site) {
    int at = next(site.bci);
    int opcode = at < bytes.length ? opcode(at) : 0;
    return opcode == IDIV || opcode == IDIV + 1 || opcode == IREM || opcode == IREM + 1;
  }

  /** How many of its instructions do arithmetic on floats or doubles. */
  public int floatingOperations() {
    int count = 0;
    for (int at = 0; at < bytes.length; at = next(at)) {
      count += opcode(at) >= FADD && opcode(at) <= DREM && (opcode(at) & IS_FLOATING) != 0 ? 1 : 0;
    }
    return count;
  }

  /** Adds the instructions that push a literal to a list. */
  public void addLoadsOfLiterals(List<VmSite> loads) {
    for (int at = 0; at < bytes.length; at = next(at)) {
      if (opcode(at) == LDC || opcode(at) == LDC_W) {
        VmSite site = new VmSite(this, at);
        if (site.loadsObject() && site.loadsLiteral()) {
          loads.add(site);
        }
      }
    }
  }

  /** The class that a handler catches: its internal name, and what the pool has for that. */
  public record Caught(String name, @Nullable Class<?> resolved) {}

  public List<Caught> caught() {
    List<Caught> caught = new ArrayList<>();
    VmPool pool = method.holder.pool;
    long end = handlersEnd();
    for (long handler = handlersStart(end); handler < end; handler += 8) {
      int entry = Raw.u2(handler + 6);
      if (entry != 0) {
        caught.add(new Caught(pool.classNameAt(entry), pool.classAt(entry)));
      }
    }
    return caught;
  }

  boolean leadsToThrow(int from) {
    int at = from;
    while (opcode(at) < IFEQ
        || (opcode(at) >= GETSTATIC && opcode(at) < IFNULL && opcode(at) != ATHROW)) {
      at = next(at);
    }
    return opcode(at) == ATHROW;
  }

  boolean hasFailed() {
    for (VmSite site : sites()) {
      if (site.hasFailed()) {
        return true;
      }
    }
    long end = handlersEnd();
    for (long handler = handlersStart(end); handler < end; handler += 8) {
      if (method.holder.pool.hasFailedAt(Raw.u2(handler + 6))) {
        return true;
      }
    }
    return false;
  }

  /**
   * The digest of the method as it was loaded, after any agent, with what each operand means. Its
   * number counts too, and its class's, as a trap can name them; but not in a generated class,
   * whose order may vary. The JDK's holders of forms count as generated.
   */
  public Hash digest() {
    VmClass holder = method.holder;
    return digest(VmClass.hasStableName(holder.mirror()) && !holder.holdsOnlyForms() ? -1 : 0);
  }

  private Hash digest(int numbers) {
    VmPool pool = method.holder.pool;
    Transcript out = method.holder.vm.transcript.begin();
    out.number(Raw.i4(body + FLAGS)).number(bytes.length);
    out.number((long) Raw.u2(body + MAX_STACK) << 16 | Raw.u2(body + MAX_LOCALS));
    for (int at = 0, end; at < bytes.length; at = end) {
      end = next(at);
      int opcode = opcode(at);
      int index = end - at == 1 ? 0 : poolIndex(at);
      boolean ofMember = opcode >= GETSTATIC && opcode <= INVOKEINTERFACE;
      long number = (ofMember ? (long) pool.classOfMember(index) << 16 | index : index) & numbers;
      int rest = index == 0 ? at + 1 : opcode == MULTIANEWARRAY ? at + 3 : end;
      out.number(number << 8 | opcode);
      if (index != 0) {
        pool.write(index, out);
      }
      for (; rest < end; rest++) {
        out.number(bytes[rest]);
      }
    }
    long end = handlersEnd();
    for (long handler = handlersStart(end); handler < end; handler += 8) {
      int caught = Raw.u2(handler + 6);
      out.number(Raw.word(handler) << 16 | (caught == 0 ? 0 : 1));
      if (caught != 0) {
        pool.write(caught, out);
      }
    }
    return out.hash();
  }

  /** A short digest that a change to another method of its class leaves alone. It is a hint. */
  public int meaning() {
    return (int) digest(0).prefix();
  }

  /** One must start at that offset. */
  public VmSite instruction(int at) {
    return new VmSite(this, at);
  }

  /** Tells whether the instruction at an offset is a return or a throw. */
  public boolean leaves(int at) {
    return (opcode(at) > LOOKUPSWITCH && opcode(at) < GETSTATIC) || opcode(at) == ATHROW;
  }

  /** How many ways the instruction has to jump, if its record in a profile has so many counts. */
  public int ways(int at, int counts) {
    int opcode = opcode(at);
    boolean jumps = (opcode >= IFEQ && opcode <= JSR) || (opcode >= IFNULL && opcode <= JSR_W);
    return opcode == TABLESWITCH || opcode == LOOKUPSWITCH
        ? counts
        : jumps ? Math.min(1, counts) : 0;
  }

  /** Where the instruction at an offset jumps. A switch's default is its first way. */
  public int target(int at, int way) {
    int table = (at + 4) & ~3;
    return at
        + switch (opcode(at)) {
          case TABLESWITCH -> s4(way == 0 ? table : table + 8 + 4 * way);
          case LOOKUPSWITCH -> s4(way == 0 ? table : table + 4 + 8 * way);
          case GOTO_W, JSR_W -> s4(at + 1);
          default -> (short) (u1(at + 1) << 8 | u1(at + 2));
        };
  }

  public int opcode(int at) {
    return OPCODES[4 * (bytes[at] & 0xFF)] & 0xFF;
  }

  int rawOpcode(int at) {
    return u1(at);
  }

  /** Tells whether the VM has put an opcode of its own there. */
  boolean isRewritten(int at) {
    return opcode(at) != (bytes[at] & 0xFF);
  }

  /** The operand of a rewritten instruction, which is an index in one of the VM's tables. */
  int tableIndex(int at) {
    int opcode = opcode(at);
    int operand = opcode == LDC ? u1(at + 1) : u1(at + 1) | u1(at + 2) << 8;
    return opcode == INVOKEDYNAMIC ? operand ^ Unpublished.DYNAMIC_INDEX_FLIPS : operand;
  }

  /** The entry of the constant pool that an instruction refers to, or 0. */
  int poolIndex(int at) {
    int opcode = opcode(at);
    VmPool pool = method.holder.pool;
    if (opcode >= GETSTATIC && opcode <= PUTFIELD) {
      return pool.indexOfField(tableIndex(at));
    }
    if (opcode >= INVOKEVIRTUAL && opcode <= INVOKEINTERFACE) {
      return pool.indexOfCall(tableIndex(at));
    }
    if ((opcode == LDC || opcode == LDC_W) && isRewritten(at)) {
      return pool.indexOfReference(tableIndex(at));
    }
    return switch (opcode) {
      case INVOKEDYNAMIC -> pool.indexOfDynamic(tableIndex(at));
      case LDC -> u1(at + 1);
      case LDC_W, LDC2_W, NEW, ANEWARRAY, CHECKCAST, INSTANCEOF, MULTIANEWARRAY ->
          u1(at + 1) << 8 | u1(at + 2);
      default -> 0;
    };
  }

  /** The offset of the instruction after that at this one. */
  public int next(int at) {
    int opcode = opcode(at);
    int length = LENGTHS[opcode] & 0xF;
    if (length != 0) {
      return at + length;
    }
    int table = (at + 4) & ~3;
    return switch (opcode) {
      case TABLESWITCH -> table + 12 + 4 * (s4(table + 8) - s4(table + 4) + 1);
      case LOOKUPSWITCH -> table + 8 + 8 * s4(table + 4);
      case WIDE -> at + (u1(at + 1) == IINC ? 6 : 4);
      default -> throw new Redefined(); // A debugger's breakpoint.
    };
  }

  /**
   * Tables stand at the end of the body, each before its length. This is where that of handlers is.
   */
  private long handlersEnd() {
    int flags = Raw.i4(body + FLAGS);
    if ((flags & HANDLERS) == 0) {
      return 0;
    }
    long at =
        body
            + (long) Long.BYTES * (Raw.i4(body + WORDS) - Integer.bitCount(flags & ANNOTATIONS))
            - 2;
    at -= (flags & GENERIC) == 0 ? 0 : 2;
    at -= (flags & PARAMETERS) == 0 ? 0 : 2 + 4L * Raw.u2(at);
    return at - ((flags & THROWS) == 0 ? 0 : 2 + 2L * Raw.u2(at));
  }

  private static long handlersStart(long end) {
    return end == 0 ? 0 : end - 8L * Raw.u2(end);
  }

  private int u1(int at) {
    return bytes[at] & 0xFF;
  }

  private int s4(int at) {
    return u1(at) << 24 | u1(at + 1) << 16 | u1(at + 2) << 8 | u1(at + 3);
  }

  private static int flag(String table) {
    return VmTables.constant("ConstMethodFlags::_misc_has_" + table);
  }
}
