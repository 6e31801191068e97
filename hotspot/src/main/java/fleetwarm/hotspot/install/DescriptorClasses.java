package fleetwarm.hotspot.install;

import fleetwarm.hotspot.jdk.Description.Make;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.VmFlags;

/**
 * The thread that makes a method hot asks C2 for it, and first loads the classes in its descriptor.
 * An entry may wait for just such a class, while its method's {@linkplain Stopgaps stopgap} puts
 * that request off. So the thread takes the first step all the same, at the call where it would
 * under plain {@code java}. See journal/trusted-classes.md.
 */
final class DescriptorClasses {
  private DescriptorClasses() {}

  /**
   * For a hook on the requests of a method that has a stopgap. Assemble it while the thresholds are
   * the JVM's own. Like the JVM, it drops the request if the loading throws.
   */
  static void loadIfHot(Procedure p, Word handle, Word thread, long isOwnThread) {
    long hot = VmFlags.get("Tier3InvocationThreshold") + VmFlags.get("Tier4InvocationThreshold");
    long callsPerRequest = 1L << VmFlags.get("Tier2InvokeNotifyFreqLog");
    long exception = VmTables.offset("ThreadShadow::_pending_exception");
    Label done = p.label();
    Word counters = p.load(p.load(handle, 0), VmTables.offset("Method::_method_counters"));
    Word calls = p.load(counters, VmTables.offset("MethodCounters::_invocation_counter"), 4);
    // Only once, as a loader would be asked again and again for a class that is missing.
    p.jumpIf(p.add(p.shift(calls, -1), -hot), Test.NOT_BELOW, Word.of(callsPerRequest), done);
    p.jumpUnlessZero(p.call(isOwnThread, thread), done);
    Word wasUnreported = p.load(thread, Unpublished.THREAD_FAILS_UNREPORTED, 1);
    if (Make.REQUESTS_FAIL_UNREPORTED) {
      p.store(thread, Unpublished.THREAD_FAILS_UNREPORTED, Word.ONE, 1);
    }
    p.call(Libjvm.symbol(Unexported.METHOD_LOAD_SIGNATURE_CLASSES), handle, thread);
    p.store(thread, Unpublished.THREAD_FAILS_UNREPORTED, wasUnreported, 1);
    p.jumpIfZero(p.load(thread, exception), done);
    p.call(Libjvm.symbol(Unexported.THREAD_SHADOW_CLEAR_PENDING_NONASYNC_EXCEPTION), thread);
    p.give(Word.ZERO);
    p.mark(done);
  }
}
