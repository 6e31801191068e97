import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.CountDownLatch;

/** A daemon reads the threads' states, as libraries for metrics do. With "stop" it ends first. */
public class Job {
  static volatile boolean stop;

  public static void main(String[] args) throws InterruptedException {
    CountDownLatch never = new CountDownLatch(1);
    for (int i = 0; i < 200; i++) Thread.ofPlatform().daemon().start(() -> idle(never));
    Thread monitor = Thread.ofPlatform().daemon().start(Job::monitor);
    Thread.sleep(1500);
    stop = args[0].equals("stop");
    if (stop) monitor.join();
    System.out.println("done");
  }

  static void monitor() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    while (!stop) threads.getThreadInfo(threads.getAllThreadIds());
  }

  static void idle(CountDownLatch never) {
    try {
      never.await();
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
