import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;

/** A setting decides which field an updater reaches, inside a helper that is given a default. */
public class Counter {
  static final AtomicIntegerFieldUpdater<Counter> CHOSEN = updater(Counter.class, "first");

  volatile int first = 100;
  volatile int second = 200;

  static AtomicIntegerFieldUpdater<Counter> updater(Class<Counter> type, String usual) {
    return AtomicIntegerFieldUpdater.newUpdater(type, System.getenv().getOrDefault("FIELD", usual));
  }

  int read() {
    return CHOSEN.get(this);
  }

  public static void main(String[] arguments) {
    Counter counter = new Counter();
    long sum = 0;
    for (int i = 0; i < 200_000; i++) {
      sum += counter.read();
    }
    System.out.println(sum);
  }
}
