package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.MethodWords;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmProcedure;
import java.util.List;

/**
 * The sums over all profiles at one moment. Taking them allocates nothing, and keeps no class
 * loaded. Work and facts are those of the service's own methods, since our threads use the JDK's.
 *
 * @param work the calls and the turns of loops that have been counted
 * @param facts the cells that are filled. A new method, branch or receiver adds to them.
 * @param bytes what the profiles take of the metaspace
 */
record Census(long work, long facts, long bytes) {
  private static final long SUMS = Raw.allocate(3 * Long.BYTES);
  private static final long WORK = 0;
  private static final long FACTS = Long.BYTES;
  private static final long BYTES = 2 * Long.BYTES;
  private static final long TAKE = overAllMethods();

  /** Only one thread may call this. */
  static Census take() {
    Raw.UNSAFE.setMemory(SUMS, 3 * Long.BYTES, (byte) 0);
    Native.run(TAKE, null, null, 0, 0);
    return new Census(Raw.word(SUMS + WORK), Raw.word(SUMS + FACTS), Raw.word(SUMS + BYTES));
  }

  private static long overAllMethods() {
    VmProcedure vm = new VmProcedure();
    vm.code.call(Unexported.SYSTEM_DICTIONARY_METHODS_DO, Word.of(ofOneMethod()));
    return vm.finish();
  }

  private static long ofOneMethod() {
    Procedure p = new Procedure();
    Label done = p.label();
    Word method = p.argument(0);
    Word profile = p.load(method, "Method::_method_data");
    p.jumpIfZero(profile, done);
    addTo(p, BYTES, p.load(profile, "MethodData::_size", 4));
    Word loader = MethodWords.loaderOf(p, method);
    p.jumpIf(loader, Test.EQUAL, Word.of(loaderOf(Object.class)), done);
    p.jumpIf(loader, Test.EQUAL, Word.of(loaderOf(Census.class)), done);
    addTo(p, WORK, p.shift(p.load(profile, Unpublished.PROFILE_CALLS, 4), -1));
    addTo(p, WORK, p.shift(p.load(profile, Unpublished.PROFILE_TURNS, 4), -1));
    addTo(p, FACTS, filledCells(p, profile));
    // Code that has stopped profiling counts here.
    Word counters = p.load(method, "Method::_method_counters");
    p.jumpIfZero(counters, done);
    for (String counter : List.of("_invocation_counter", "_backedge_counter")) {
      long at = VmTables.offset("MethodCounters::".concat(counter));
      addTo(p, WORK, p.shift(p.load(counters, at, 4), -1));
    }
    p.mark(done);
    p.give(Word.ZERO);
    return p.finish();
  }

  private static long loaderOf(Class<?> type) {
    return Raw.word(VmClass.addressOf(type) + VmTables.offset("Klass::_class_loader_data"));
  }

  private static Word filledCells(Procedure p, Word profile) {
    Label done = p.label();
    Word filled = p.variable(Word.ZERO);
    Word at = p.add(profile, VmTables.offset("MethodData::_data[0]"));
    Word end = p.add(at, p.load(profile, "MethodData::_data_size", 4));
    Label next = p.here();
    p.jumpIf(at, Test.NOT_BELOW, end, done);
    Word cell = p.load(at, 0);
    p.set(at, p.add(at, Long.BYTES));
    p.jumpIfZero(cell, next);
    p.set(filled, p.add(filled, 1));
    p.jump(next);
    p.mark(done);
    return filled;
  }

  private static void addTo(Procedure p, long sum, Word amount) {
    p.store(Word.of(SUMS), sum, p.add(p.load(Word.of(SUMS), sum), amount));
  }
}
