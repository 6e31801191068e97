package fleetwarm.hotspot.install;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.jdk.Description.Make;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmProcedure;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** On a real method, whose loader counts how often it is asked for the class of the parameter. */
final class DescriptorClassesTest {
  /** Code that only counts makes a request after each so many calls. */
  private static final int PERIOD = 2048;

  private final Vm vm = new Vm(new Loaders());
  private final Loader loader = new Loader();
  private long method;

  public static final class Coupon {}

  public static final class Till implements Runnable {
    @Override
    public void run() {
      redeem(null);
    }

    static void redeem(@Nullable Coupon coupon) {}
  }

  private static final class Loader extends ClassLoader {
    int questions;
    boolean isClosed;
    boolean isGreedy;
    boolean wasReported;

    Class<?> defineTill() throws IOException {
      String name = Till.class.getName();
      try (InputStream in = Till.class.getResourceAsStream("DescriptorClassesTest$Till.class")) {
        byte[] bytes = requireNonNull(in).readAllBytes();
        return defineClass(name, bytes, 0, bytes.length);
      }
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
      if (!name.equals(Coupon.class.getName())) {
        return super.loadClass(name, resolve);
      }
      questions++;
      if (isGreedy) {
        wasReported = isFailureReported();
      }
      if (isClosed) {
        throw new IllegalStateException("closed");
      }
      throw new ClassNotFoundException(name);
    }
  }

  @BeforeEach
  void callOnce() throws Exception {
    Class<?> till = loader.defineTill();
    ((Runnable) till.getConstructor().newInstance()).run();
    String descriptor = "(" + Coupon.class.descriptorString() + ")V";
    method = requireNonNull(vm.classOf(till).method("redeem", descriptor)).address;
  }

  @AfterEach
  void release() {
    vm.release();
  }

  @Test
  void loadIfHot_onTheServicesThread_asksOnceAndNoSoonerThanPlainJava() {
    request(PERIOD, /* isOwn= */ false);
    request(2 * PERIOD, /* isOwn= */ false);
    assertThat(loader.questions).isZero();

    for (int calls = 3 * PERIOD; calls < 10 * PERIOD; calls += PERIOD) {
      assertThat(request(calls, /* isOwn= */ false)).isTrue();
      assertThat(loader.questions).isEqualTo(1);
    }
  }

  @Test
  void loadIfHot_onOurThread_asksNothing() {
    assertThat(request(3 * PERIOD, /* isOwn= */ true)).isTrue();

    assertThat(loader.questions).isZero();
  }

  @Test
  void loadIfHot_loaderThrows_dropsTheRequestAndTheException() {
    loader.isClosed = true;

    assertThat(request(3 * PERIOD, /* isOwn= */ false)).isFalse();
    assertThat(loader.questions).isEqualTo(1);
  }

  @Test
  void loadIfHot_loaderLacksMemory_reportsThatOnlyIfTheJvmWould() {
    loader.isGreedy = true;

    request(3 * PERIOD, /* isOwn= */ false);

    assertThat(loader.questions).isEqualTo(1);
    assertThat(loader.wasReported).isNotEqualTo(Make.REQUESTS_FAIL_UNREPORTED);
    assertThat(isFailureReported()).isTrue();
  }

  /** An error that sets off no {@code ExitOnOutOfMemoryError} does not name its cause either. */
  private static boolean isFailureReported() {
    try {
      throw new AssertionError(new long[Integer.MAX_VALUE].length);
    } catch (OutOfMemoryError e) {
      return "Requested array size exceeds VM limit".equals(e.getMessage());
    }
  }

  /** Tells whether the request would go on to the JVM. */
  private boolean request(int calls, boolean isOwn) {
    long counters = Raw.word(method + VmTables.offset("Method::_method_counters"));
    Raw.UNSAFE.putInt(
        counters + VmTables.offset("MethodCounters::_invocation_counter"), calls << 1);
    Procedure isOwnThread = new Procedure();
    isOwnThread.give(isOwn ? Word.ONE : Word.ZERO);
    Procedure hook = new Procedure();
    DescriptorClasses.loadIfHot(hook, hook.argument(0), hook.argument(1), isOwnThread.finish());
    hook.give(Word.ONE);
    VmProcedure caller = new VmProcedure();
    caller.give(caller.code.call(hook.finish(), caller.handleOf(caller.a), caller.thread));
    return Native.run(caller.finish(), null, null, method, 0) != 0;
  }
}
