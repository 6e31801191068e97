package fleetwarm.hotspot.aot;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One run of the service, until it or the command of {@code --while} ends. The launcher has forked
 * both, so they have its descriptors, signals and variables, which no child of a JVM would. Each
 * waits for a byte from a pipe before it begins.
 */
final class Training implements AutoCloseable {
  private static final int GRACE_S = 30;
  private static final int SIGQUIT = 3;
  private static final int SIGTERM = 15;
  private static final int BY_SIGINT = 130;
  private static final int BY_SIGKILL = 137;
  private static final int BY_SIGTERM = 143;

  private record Held(ProcessHandle process, CompletableFuture<Integer> status) {}

  private final String pipe;

  /** The service, and then its traffic. */
  private final List<Held> children = new ArrayList<>();

  private volatile boolean isStopped;

  Training(Order order) throws IOException {
    pipe = "/proc/self/fd/" + order.get("pipe");
    children.add(adopt(order.get("service")));
    for (String traffic : order.all("traffic")) {
      children.add(adopt(traffic));
    }
    Thread main = Thread.currentThread();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopFor(main)));
    takeQuitForTerm();
  }

  /** The JVM would print its threads and go on, and lets no handler in Java have that signal. */
  private static void takeQuitForTerm() {
    try {
      Procedure handler = new Procedure();
      handler.give(handler.call(Native.function("raise"), Word.of(SIGTERM)));
      Native.call(Native.function("signal"), SIGQUIT, handler.finish(), 0);
    } catch (UnsupportedJvm | LinkageError cannotCallC) {
      // The other signals still stop the run.
    }
  }

  /** In public, the JDK gives the status only of a child that it has started itself. */
  @SuppressWarnings("unchecked")
  private static Held adopt(String id) throws IOException {
    try {
      long pid = Long.parseLong(id);
      Class<?> handles = Class.forName("java.lang.ProcessHandleImpl");
      Method handle = handles.getDeclaredMethod("getInternal", long.class);
      Method completion = handles.getDeclaredMethod("completion", long.class, boolean.class);
      handle.setAccessible(true);
      completion.setAccessible(true);
      return new Held(
          (ProcessHandle) handle.invoke(null, pid),
          (CompletableFuture<Integer>) completion.invoke(null, pid, true));
    } catch (ReflectiveOperationException e) {
      throw new IOException("this JDK cannot wait for the service: " + e, e);
    }
  }

  /** Throws unless the run has gone well. */
  void run() throws IOException {
    try (OutputStream out = new FileOutputStream(pipe)) {
      out.write(new byte[children.size()]);
    }
    CompletableFuture<Integer> service = children.getFirst().status();
    CompletableFuture<Integer> traffic = children.getLast().status();
    CompletableFuture.anyOf(service, traffic).join();
    boolean wasRunning = !service.isDone();
    if (!wasRunning && failureOf(0, service.join(), false) == null) {
      // The traffic's command may have stopped the service, and have its own verdict yet to give.
      traffic.copy().completeOnTimeout(0, GRACE_S, TimeUnit.SECONDS).join();
    }
    int last = traffic.getNow(0);
    endAll();
    int own = service.join();
    traffic.join();
    failIfStopped();
    String failure =
        children.size() == 1 ? failureOf("the service", own) : failureOf(last, own, wasRunning);
    if (failure != null) {
      throw new IOException(failure + ", so no cache was made.");
    }
  }

  private static @Nullable String failureOf(int traffic, int service, boolean wasRunning) {
    boolean wasStopped =
        service == BY_SIGTERM || service == BY_SIGINT || (wasRunning && service == BY_SIGKILL);
    return traffic != 0 || wasStopped
        ? failureOf("the command of --while", traffic)
        : failureOf("the service", service);
  }

  private static @Nullable String failureOf(String what, int status) {
    return status == 0 ? null : what + " ended with the status " + status;
  }

  void failIfStopped() throws IOException {
    if (isStopped) {
      throw new IOException("a signal has stopped the run, so no cache was made.");
    }
  }

  private void stopFor(Thread main) {
    isStopped = true;
    endAll();
    try {
      main.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** The JVM has listed each class as it loaded it, so SIGKILL loses nothing. */
  private void endAll() {
    children.forEach(child -> child.process().destroy());
    CompletableFuture.delayedExecutor(GRACE_S, TimeUnit.SECONDS).execute(this::close);
  }

  @Override
  public void close() {
    children.forEach(child -> child.process().destroyForcibly());
    children.forEach(child -> child.status().join());
  }
}
