import java.nio.channels.Selector;

/** An event loop with no input. Ten times a second it sweeps a cache, and logs on a new thread. */
public class Worker {
  static int digest;

  static void sweep() {
    for (int i = 0; i < 1_000; i++) digest += ("key = " + i).hashCode();
  }

  public static void main(String[] args) throws Exception {
    Selector loop = Selector.open();
    while (true) {
      loop.select(80);
      for (long startNs = System.nanoTime(); System.nanoTime() - startNs < 20_000_000; ) sweep();
      new Thread(() -> System.out.println("swept")).start();
    }
  }
}
