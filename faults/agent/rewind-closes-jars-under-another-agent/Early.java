import java.lang.instrument.Instrumentation;

/** An agent that finishes its start on a thread of its own, and a service that waits for it. */
public class Early implements Runnable {
  static final Thread STARTER = new Thread(new Early());
  static volatile String outcome = "started";

  public static void premain(String option, Instrumentation unused) throws InterruptedException {
    STARTER.start();
    if (option.equals("waits")) {
      STARTER.join();
    }
  }

  @Override
  public void run() {
    try {
      for (int i = 0; i < 2000; i++) {
        Class.forName("Rule".concat(Integer.toString(i)));
      }
    } catch (ClassNotFoundException | RuntimeException e) {
      outcome = e.toString();
    }
  }

  public static void main(String[] args) throws InterruptedException {
    STARTER.join();
    System.out.println(outcome);
  }
}
