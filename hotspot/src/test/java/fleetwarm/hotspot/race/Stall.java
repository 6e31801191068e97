package fleetwarm.hotspot.race;

import fleetwarm.hotspot.install.Installation;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.vm.VmProcedure;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;

/**
 * Stops an install after it has resolved its symbols, by holding the first lock that its procedure
 * takes. That is the last point at which the VM can do anything else.
 */
final class Stall {
  private static final long LOCK = withTheLock("_ZN5Mutex4lockEv");
  private static final long UNLOCK = withTheLock("_ZN5Mutex6unlockEv");

  private Stall() {}

  /** Nothing may ask for a compile meanwhile, as that needs the lock too. */
  static <T> T during(Callable<T> install, Callable<?> meanwhile) throws Exception {
    Thread installer = Thread.currentThread();
    CountDownLatch locked = new CountDownLatch(1);
    FutureTask<?> holder =
        new FutureTask<>(
            () -> {
              Native.run(LOCK, null, null, 0, 0);
              try {
                locked.countDown();
                while (!isInTheProcedure(installer)) {
                  Thread.sleep(1);
                }
                return meanwhile.call();
              } finally {
                Native.run(UNLOCK, null, null, 0, 0);
              }
            });
    Thread.ofPlatform().daemon().start(holder);
    locked.await();
    T result = install.call();
    holder.get();
    return result;
  }

  private static boolean isInTheProcedure(Thread installer) {
    StackTraceElement[] frames = installer.getStackTrace();
    return frames.length > 2
        && frames[0].isNativeMethod()
        && frames[1].getClassName().equals(Native.class.getName())
        && frames[2].getClassName().equals(Installation.class.getName());
  }

  private static long withTheLock(String function) {
    VmProcedure vm = new VmProcedure();
    Word lock = vm.code.load(Word.of(Libjvm.symbol("MethodCompileQueue_lock")), 0);
    vm.code.call(Libjvm.symbol(function), lock);
    return vm.finish();
  }
}
