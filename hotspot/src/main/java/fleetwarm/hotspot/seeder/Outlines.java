package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.record.VmProfile;
import fleetwarm.hotspot.record.VmRecord;
import fleetwarm.hotspot.seeder.Outline.Call;
import fleetwarm.hotspot.vm.Bytecode;
import fleetwarm.hotspot.vm.LongMap;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmSite;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Reads each method's {@link Outline} from its profile. It keeps all classes loaded. */
final class Outlines {
  /** C2 tests for a receiver that has one call in so many. */
  private static final int RARE = 14;

  /**
   * Rows of a first opcode, a last, and the bytes of code for each. See journal/real-callers.md.
   */
  private static final int[][] COSTS = {
    {46, 53, 30}, // Loads from arrays
    {79, 86, 50}, // Stores in arrays
    {96, 152, 2}, // Arithmetic
    {153, 166, 20}, // Branches
    {170, 171, 60}, // Switches
    {178, 181, 12}, // Fields
    {186, 186, 70}, // Dynamic calls
    {187, 187, 100}, // New objects
    {188, 189, 280}, // New arrays
    {190, 190, 12}, // Their lengths
    {192, 193, 24}, // Tests of types
    {194, 194, 600}, // Locks
    {198, 199, 20} // Tests for null
  };

  private static final int LOOP_BYTES = 80;
  private static final int AS_BEFORE = -1;

  private final Vm vm;
  private final int[] bytesByOpcode = new int[256];

  /** A profile's classes may be unloaded at any moment, so only those in this list are read. */
  private final LongMap<Class<?>> loaded = new LongMap<>();

  Outlines(Vm vm) {
    this.vm = vm;
    for (Class<?> type : vm.loadedClasses()) {
      if (!type.isArray() && !type.isPrimitive() && VmClass.isLinked(type)) {
        loaded.put(VmClass.addressOf(type), type);
      }
    }
    for (int[] cost : COSTS) {
      Arrays.fill(bytesByOpcode, cost[0], cost[1] + 1, cost[2]);
    }
  }

  /** All instructions of a method without a profile count as run once. */
  Outline of(VmMethod method) {
    int size = method.codeSize();
    Bytecode code = method.bytecode();
    long[] jumpsTo = new long[size];
    int[] goesOn = new int[size];
    Arrays.fill(goesOn, AS_BEFORE);
    List<Call> callees = new ArrayList<>();
    int bytes = 0;
    VmProfile profile = VmProfile.of(method);
    for (VmRecord record = profile == null ? null : profile.records();
        record != null && record.next(); ) {
      int at = record.bci();
      int ways = code.ways(at, record.counts());
      for (int way = 0; way < ways; way++) {
        int target = code.target(at, way);
        jumpsTo[target] += record.count(way);
        bytes += target <= at && record.count(way) > 0 ? LOOP_BYTES : 0;
      }
      if (ways > 0) {
        goesOn[at] = ways < record.counts() ? record.count(ways) : 0;
      } else if (record.counts() > 0 && code.instruction(at).isCall()) {
        addCallees(code.instruction(at), record, callees);
      }
    }
    long calls = profile == null ? 1 : Math.max(1, profile.calls());
    long steps = 0;
    long runs = calls;
    for (int at = 0; at < size; at = code.next(at)) {
      runs += jumpsTo[at];
      steps += runs;
      bytes += runs > 0 ? bytesByOpcode[code.opcode(at)] : 0;
      runs = goesOn[at] != AS_BEFORE ? goesOn[at] : code.leaves(at) ? 0 : runs;
    }
    boolean isNeverInlined = size == 0 || method.hasFlags(VmMethod.DONT_INLINE);
    int bytecodes =
        isNeverInlined ? Integer.MAX_VALUE : method.hasFlags(VmMethod.FORCE_INLINE) ? 0 : size;
    return new Outline(calls, steps, bytes, bytecodes, callees);
  }

  private void addCallees(VmSite call, VmRecord record, List<Call> callees) {
    long all = record.count(0);
    for (int row = 0; row < record.rows(); row++) {
      all += record.receiverCount(row);
    }
    long left = all;
    for (int row = 0; row < record.rows(); row++) {
      long count = record.receiverCount(row);
      Class<?> receiver = count * RARE > all ? loaded.get(record.receiver(row)) : null;
      if (receiver != null) {
        callees.add(new Call(select(receiver, call), count, all));
        left -= count;
      }
    }
    if (left > 0) {
      callees.add(new Call(left == all ? boundMethod(call) : 0, left, all));
    }
  }

  /** JDK 21 links the call of a final method in another way than a static one. */
  private long boundMethod(VmSite call) {
    Class<?> named = call.linkedMethod() == 0 ? call.resolvedClass() : null;
    return named != null && !named.isPrimitive() && VmClass.isLinked(named)
        ? select(named, call)
        : call.linkedMethod();
  }

  /** Its address, which is only good for comparing. */
  private long select(Class<?> receiver, VmSite call) {
    String name = call.memberName();
    String descriptor = call.descriptor();
    for (Class<?> type = receiver; type != null; type = type.getSuperclass()) {
      VmMethod method = vm.classOf(type).method(name, descriptor);
      if (method != null) {
        return method.address;
      }
    }
    return call.linkedMethod();
  }
}
