/** Interrupts all other threads once, as a service may that clears up, and then gets hot. */
public class Sweep {
  static int hash(int value) {
    return value * 31 + 7;
  }

  public static void main(String[] args) throws InterruptedException {
    Thread.sleep(3000);
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (args[0].equals("sweep") && thread != Thread.currentThread()) {
        thread.interrupt();
      }
    }
    Thread.sleep(300);
    int sum = 0;
    for (int i = 0; i < 3_000_000; i++) {
      sum += hash(i);
    }
    System.out.println(sum);
  }
}
