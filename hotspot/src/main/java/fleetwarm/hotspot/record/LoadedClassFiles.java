package fleetwarm.hotspot.record;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmProcedure;

/** Class files as the VM rebuilds them for an agent, from what it has loaded. */
public final class LoadedClassFiles {
  private static final long REBUILD = rebuild();

  private LoadedClassFiles() {}

  /** The class must be linked. */
  public static byte[] of(Class<?> type) {
    long copy = VmClass.isLinked(type) ? Native.run(REBUILD, type, null, 0, 0) : 0;
    if (copy == 0) {
      throw new IllegalStateException("the VM cannot rebuild " + type);
    }
    try {
      return Raw.bytes(copy + Long.BYTES, Raw.i4(copy));
    } finally {
      Native.call(Native.function("free"), copy, 0, 0);
    }
  }

  /** Does what {@code RetransformClasses} does first. Gives the length, then the bytes; or 0. */
  private static long rebuild() {
    VmProcedure vm = new VmProcedure();
    Procedure p = vm.code;
    Word rebuilder = p.buffer(Unpublished.REBUILDER_BYTES);
    Word klass = p.load(p.load(vm.one, 0), VmClass.KLASS);
    p.call(Unexported.JVMTI_CONSTANT_POOL_RECONSTITUTER_NEW, rebuilder, klass);
    Word capacity = Word.of(Native.PAGE);
    Word first = p.call(Unexported.RESOURCE_ALLOCATE_BYTES, capacity, Word.ZERO);
    p.store(rebuilder, Unpublished.REBUILDER_CAPACITY, capacity);
    p.store(rebuilder, Unpublished.REBUILDER_START, first);
    p.store(rebuilder, Unpublished.REBUILDER_END, first);
    p.store(rebuilder, Unpublished.REBUILDER_THREAD, vm.thread);
    p.call(Unexported.JVMTI_CLASS_FILE_RECONSTITUTER_WRITE_CLASS_FILE_FORMAT, rebuilder);
    freeTable(p, p.load(rebuilder, Unpublished.REBUILDER_TABLES));
    freeTable(p, p.load(rebuilder, Unpublished.REBUILDER_TABLES + Long.BYTES));
    p.call(Unexported.CONSTANT_POOL_HANDLE_END, p.add(rebuilder, Unpublished.REBUILDER_POOL));

    Word start = p.load(rebuilder, Unpublished.REBUILDER_START);
    Word length = p.subtract(p.load(rebuilder, Unpublished.REBUILDER_END), start);
    Word copy = p.call(Native.function("malloc"), p.add(length, Long.BYTES));
    vm.giveIfZero(copy, Word.ZERO);
    p.store(copy, 0, length);
    p.call(Native.function("memcpy"), p.add(copy, Long.BYTES), start, length);
    vm.give(copy);
    return vm.finish();
  }

  /** The rebuilder's destructor has no symbol. */
  private static void freeTable(Procedure p, Word table) {
    long free = Libjvm.symbol(Unexported.FREE_HEAP);
    Label done = p.label();
    Word bucket = p.add(table, Unpublished.REBUILDER_TABLE_BYTES);
    Label buckets = p.here();
    p.jumpIf(bucket, Test.EQUAL, table, done);
    p.set(bucket, p.add(bucket, -Long.BYTES));
    Word node = p.load(bucket, 0);
    Label nodes = p.here();
    p.jumpIfZero(node, buckets);
    Word next = p.load(node, Unpublished.REBUILDER_NODE_NEXT);
    p.call(free, node);
    p.set(node, next);
    p.jump(nodes);
    p.mark(done);
    p.call(free, table);
  }
}
