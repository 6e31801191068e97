package fleetwarm.hotspot.race;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.install.MethodState;
import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.Redefined;
import fleetwarm.hotspot.vm.Vm;
import java.io.IOException;
import java.io.InputStream;
import java.lang.instrument.ClassDefinition;
import java.lang.instrument.Instrumentation;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.IntUnaryOperator;

/** A {@code Till} in a loader of its own, which knows what that must answer. */
public final class Copy extends ClassLoader {
  public static final String TILL = "fleetwarm.hotspot.race.till.Till";
  public static final String ROUTINE =
      TILL + ".applyAsInt(I)I in " + Copy.class.getName() + " of " + TILL;

  private static final int FIRST_FEE = 0x7E57_0001;

  private final IntUnaryOperator till;
  private volatile int price = 2;
  private volatile int fee = FIRST_FEE;

  /** Its method has been called once. */
  public Copy() throws ReflectiveOperationException {
    till = (IntUnaryOperator) loadClass(TILL).getConstructor().newInstance();
    check();
  }

  public void check() {
    assertThat(till.applyAsInt(5)).isEqualTo(5 * price + fee);
  }

  /** For a thread that runs while the price or the fee may change. */
  void checkRoughly() {
    int extra = till.applyAsInt(100) - FIRST_FEE;
    assertThat(extra).isIn(200, 201, 300, 301);
  }

  void loadSubclass() {
    ((Runnable) till).run();
    price = 3;
  }

  /** Three times, and with a collection, so that the VM frees the methods that it can. */
  void redefine(Instrumentation instrumentation) throws Exception {
    byte[] dearer =
        new String(bytesOf(TILL + "$Fee"), ISO_8859_1)
            .replace(textOf(FIRST_FEE), textOf(FIRST_FEE + 1))
            .getBytes(ISO_8859_1);
    for (int i = 0; i < 3; i++) {
      instrumentation.redefineClasses(
          new ClassDefinition(loadClass(TILL + "$Fee"), dearer),
          new ClassDefinition(till.getClass(), bytesOf(TILL)));
      if (i == 1) {
        System.gc();
      }
    }
    fee = FIRST_FEE + 1;
  }

  /** See {@code VmMethod.id}. */
  public long methodId() {
    Vm vm = new Vm(new Loaders());
    try {
      return Objects.requireNonNull(vm.classOf(till.getClass()).method("applyAsInt", "(I)I")).id();
    } catch (Redefined e) {
      return methodId();
    } finally {
      vm.release();
    }
  }

  boolean isOptimized() {
    return MethodState.levelOf(methodId()) == 4;
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith(TILL)) {
      return super.loadClass(name, resolve);
    }
    try {
      Class<?> loaded = findLoadedClass(name);
      byte[] bytes = bytesOf(name);
      return loaded != null ? loaded : defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  private static String textOf(int constant) {
    return new String(ByteBuffer.allocate(Integer.BYTES).putInt(constant).array(), ISO_8859_1);
  }

  private static byte[] bytesOf(String name) throws IOException {
    try (InputStream in = getSystemResourceAsStream(name.replace('.', '/') + ".class")) {
      return Objects.requireNonNull(in).readAllBytes();
    }
  }
}
