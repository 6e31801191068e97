import java.io.OutputStream;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;

/** Uses what a service may take for its own: its threads' group, its heap, System.err, children. */
public class Landlord {
  static Object[] ballast;

  public static void main(String[] args) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          ballast = null;
          System.out.println(thread.getName() + " died");
          Runtime.getRuntime().halt(3);
        });
    System.setErr(
        new PrintStream(
            new OutputStream() {
              @Override
              public void write(int b) {
                System.out.write(b);
              }
            }));
    switch (args[0]) {
      case "threads" -> listThreads();
      case "heap" -> fillHeap();
      case "parent" -> startChild();
      default -> {}
    }
  }

  static void listThreads() throws Exception {
    System.in.read();
    List<String> strangers = new ArrayList<>();
    ThreadGroup own = Thread.currentThread().getThreadGroup();
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      boolean ours = thread.getName().startsWith("fleetwarm");
      boolean lent = thread.getContextClassLoader() == ClassLoader.getSystemClassLoader();
      if (own.parentOf(thread.getThreadGroup()) || (ours && lent)) {
        strangers.add(thread.getName());
      }
    }
    System.out.println(strangers);
  }

  static void fillHeap() throws Exception {
    System.in.read();
    long endNs = System.nanoTime();
    try {
      while (true) {
        ballast = new Object[] {ballast};
      }
    } catch (OutOfMemoryError full) {
      endNs = System.nanoTime() + 2_500_000_000L;
    }
    while (System.nanoTime() < endNs) {
      // The heap stays full while each of the agent's threads wakes.
    }
    ballast = null;
    System.out.println("recovered");
  }

  static void startChild() throws Exception {
    String java = System.getProperty("java.home") + "/bin/java";
    String path = System.getProperty("java.class.path");
    new ProcessBuilder("sh", "-c", "\"$0\" -cp \"$1\" Landlord child; true", java, path)
        .inheritIO()
        .start()
        .waitFor();
    Runtime.getRuntime().halt(0);
  }
}
