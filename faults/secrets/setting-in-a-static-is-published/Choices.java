import java.util.ArrayList;
import java.util.LinkedList;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;

/** Has statics that its class file fixes, beside some of the same kinds that settings choose. */
public class Choices {
  static final int PIN = Integer.parseInt(System.getenv("PIN"));
  static final AtomicIntegerFieldUpdater<Choices> NAMED =
      AtomicIntegerFieldUpdater.newUpdater(Choices.class, "first");
  static final AtomicIntegerFieldUpdater<Choices> CHOSEN =
      AtomicIntegerFieldUpdater.newUpdater(Choices.class, PIN % 2 == 0 ? "first" : "second");
  static final byte[] FIXED = new byte[300];
  static final byte[] SIZED = new byte[PIN % 100];
  static final Object MADE = new ArrayList<>();
  static final Object PICKED = PIN % 2 == 0 ? new ArrayList<>() : new LinkedList<>();

  /** It happens to be the offset of the field that has its name. */
  static final long SETTING = read(Choices.class, "first");

  volatile int first;
  volatile int second;

  static long read(Class<?> owner, String name) {
    return Long.getLong(name);
  }

  static Object getter() {
    return CHOSEN;
  }

  int chosen() {
    return CHOSEN.incrementAndGet(this);
  }

  int named() {
    return NAMED.incrementAndGet(this);
  }

  static int fixed(int x) {
    return x % FIXED.length;
  }

  static int sized(int x) {
    return x % SIZED.length;
  }

  static boolean made() {
    return MADE instanceof ArrayList;
  }

  static boolean picked() {
    return PICKED instanceof ArrayList;
  }

  static long setting(long x) {
    return x ^ SETTING;
  }

  /** C2 meets the handle here first, where it is only passed on. */
  static void passOn() throws InterruptedException {
    for (int i = 0; i < 200_000; i++) {
      getter();
    }
    Thread.sleep(1000);
  }

  public static void main(String[] args) throws Exception {
    passOn();
    Choices one = new Choices();
    for (int i = 0; i < 40_000; i++) {
      one.chosen();
      one.named();
      fixed(i);
      sized(i);
      made();
      picked();
      setting(i);
    }
  }
}
