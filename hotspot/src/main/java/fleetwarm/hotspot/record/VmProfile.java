package fleetwarm.hotspot.record;

import fleetwarm.hotspot.jdk.Description;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A method's profile, HotSpot's {@code MethodData}. It can be used while its class is pinned. */
public final class VmProfile {
  /** A count is read as no more than this, and not raised past it. */
  public static final int MOST_COUNTED = 1 << 29;

  public static final long OF_METHOD = VmTables.offset("Method::_method_data");

  private static final long SIZE = VmTables.offset("MethodData::_size");
  private static final long DATA = VmTables.offset("MethodData::_data[0]");
  private static final long DATA_SIZE = VmTables.offset("MethodData::_data_size");
  private static final long TRAPS =
      VmTables.offset("MethodData::_compiler_counters._trap_hist._array[0]");

  /** For so many reasons it counts the traps. */
  public static final int REASONS = VmTables.constant("Deoptimization::Reason_TRAP_HISTORY_LENGTH");

  private static final long REPORT_MASK = VmTables.offset("MethodData::_invoke_mask");
  private static final int CALLS_PER_REPORT = 128;
  private static final int MOST_TRAPS = 254;

  public final long address;

  private VmProfile(long address) {
    this.address = address;
  }

  public static @Nullable VmProfile of(VmMethod method) {
    long address = Raw.UNSAFE.getLongVolatile(null, method.address + OF_METHOD);
    return address == 0 ? null : new VmProfile(address);
  }

  public int calls() {
    return Raw.i4(address + Unpublished.PROFILE_CALLS) >>> 1;
  }

  public int turns() {
    return Raw.i4(address + Unpublished.PROFILE_TURNS) >>> 1;
  }

  /** C2 sees these, but they bring the method no nearer to the JVM's thresholds. */
  public void add(int calls, int turns) {
    addAt(address + Unpublished.PROFILE_CALLS, calls);
    addAt(address + Unpublished.PROFILE_TURNS, turns);
  }

  /** Has the interpreter report its calls as rarely as under plain {@code java}. */
  public void reportAsUsual() {
    Raw.UNSAFE.putInt(address + REPORT_MASK, (CALLS_PER_REPORT - 1) << 1);
  }

  /** Has the JVM reckon its thresholds from now on. */
  public void countAnew() {
    long starts = address + Unpublished.PROFILE_COUNTER_START;
    Raw.UNSAFE.putInt(starts + Unpublished.PROFILE_CALLS, calls());
    Raw.UNSAFE.putInt(starts + Unpublished.PROFILE_TURNS, turns());
  }

  public int traps(int reason) {
    return Raw.u1(address + TRAPS + Objects.checkIndex(reason, REASONS));
  }

  public void addTraps(int reason, int count) {
    int sum = Math.clamp((long) traps(reason) + count, 0, MOST_TRAPS);
    Raw.UNSAFE.putByte(address + TRAPS + reason, (byte) sum);
  }

  /** Those of its instructions, in their order. */
  public VmRecord records() {
    return new VmRecord(address + DATA, address + DATA + Raw.i4(address + DATA_SIZE));
  }

  public VmRecord handlers() {
    if (Unpublished.PROFILE_HANDLERS == Description.NO_NUMBER) {
      return new VmRecord(address, address);
    }
    long start = address + DATA + Raw.i4(address + Unpublished.PROFILE_HANDLERS);
    return new VmRecord(start, address + Raw.i4(address + SIZE));
  }

  /**
   * A counter's lowest bit says that it has overflowed. An atomic add would spin on the counters of
   * the very methods that it calls.
   */
  private static void addAt(long counter, int amount) {
    int added = Math.min(amount, MOST_COUNTED - (Raw.i4(counter) >>> 1));
    if (added > 0) {
      long start = counter + Unpublished.PROFILE_COUNTER_START;
      Raw.UNSAFE.putInt(start, Raw.i4(start) + added);
      Raw.UNSAFE.putInt(counter, Raw.i4(counter) + (added << 1));
    }
  }
}
