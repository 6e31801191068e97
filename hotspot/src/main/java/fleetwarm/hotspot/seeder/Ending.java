package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.install.MethodState;
import fleetwarm.hotspot.jdk.Description.Make;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.role.Role;
import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.Redefined;
import fleetwarm.hotspot.vm.Signals;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.List;
import jdk.internal.misc.Signal;

/**
 * Tells how the service came to its end. The interpreter counts each method's calls from the JVM's
 * start, so those counts show what happened even before the agent was up, and need no handler that
 * the service could see or replace.
 */
public final class Ending {
  /** The JDK's step of an exit in which the service's hooks run. */
  private static final int SLOT_OF_HOOKS = 1;

  private final Loaders loaders = new Loaders();
  private final Calls calls = new Calls(loaders);

  /** Whether a signal that may mean a stop has gone to a handler, the JVM's or the service's. */
  public boolean isSignalled() {
    return calls.wasCalled(Signal.class, "dispatch", "(I)V") && !Signals.wereAllHarmless();
  }

  /** Until the service's shutdown hooks have ended, any of them can halt with another status. */
  boolean areHooksRunning() {
    Class<?> shutdown = loaders.of(Object.class).asked("java/lang/Shutdown");
    return shutdown != null
        && Raw.UNSAFE.getIntVolatile(
                shutdown, Raw.UNSAFE.objectFieldOffset(shutdown, "currentRunningHook"))
            == SLOT_OF_HOOKS;
  }

  /** Whether the service ends by itself, and is known to do so with status 0. */
  boolean isSuccess(Role.Exit exit) {
    return !isSignalled()
        && switch (exit) {
          case WITH_ZERO -> true;
          case AFTER_MAIN -> hasMainReturned();
          case OTHER -> false;
        };
  }

  /** Which thread died of an exception is not known, so any may have been the main one. */
  private boolean hasMainReturned() {
    return hasMainBegun()
        && !calls.wasCalled(Thread.class, "dispatchUncaughtException", "(Ljava/lang/Throwable;)V");
  }

  /** The launcher reports by itself what the class's initializer or constructor throws. */
  public boolean hasMainBegun() {
    Class<?> helper = loaders.of(Object.class).asked("sun/launcher/LauncherHelper");
    Vm vm = new Vm(loaders);
    try {
      return helper != null
          && Raw.UNSAFE.getReference(helper, offsetOf(helper, "appClass")) instanceof Class<?> main
          && VmClass.isInitialized(main)
          && (isMainStatic(helper) || wasMainCalled(vm.classOf(main)));
    } catch (NoSuchFieldException unknown) {
      return false;
    } catch (Redefined e) {
      return hasMainBegun();
    } finally {
      vm.release();
    }
  }

  private static boolean isMainStatic(Class<?> helper) throws NoSuchFieldException {
    return Make.NUMBERS_KINDS_OF_MAIN
        ? Raw.UNSAFE.getInt(helper, offsetOf(helper, "mainType")) == 0
        : Raw.UNSAFE.getBoolean(helper, offsetOf(helper, "isStaticMain"));
  }

  private static long offsetOf(Class<?> type, String staticField) throws NoSuchFieldException {
    return Raw.UNSAFE.staticFieldOffset(type.getDeclaredField(staticField));
  }

  /** An instance's {@code main} may be inherited. */
  private static boolean wasMainCalled(VmClass type) {
    for (VmClass ancestor : type.lineage(/* withBuiltIn= */ true)) {
      for (String descriptor : List.of("([Ljava/lang/String;)V", "()V")) {
        VmMethod main = ancestor.method("main", descriptor);
        if (main != null && MethodState.callsOf(main) > 0) {
          return true;
        }
      }
    }
    return false;
  }
}
