package fleetwarm.node.disk;

import com.sun.jna.Function;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Ends a process that has loaded RocksDB. Even {@link Runtime#halt} runs that library's exit
 * handlers, which join threads that may be waiting for the JVM, and free what those still use. Any
 * thread may call it.
 */
public final class Exit {
  private static final int SIGALRM = 14;

  private record Libc(Function exit, Function signal, Function alarm) {}

  private static volatile @Nullable Libc libc;

  private Exit() {}

  /** Call it while the disk still works. JNA unpacks its own native code into the folder. */
  static void prepare(Path folder) {
    System.setProperty("jna.tmpdir", folder.toString());
    System.setProperty("jna.platform.library.path", ""); // Or it would run ldconfig.
    var process = com.sun.jna.NativeLibrary.getProcess();
    Function alarm = process.getFunction("alarm");
    alarm.invokeVoid(new Object[] {0}); // This loads the classes that a call needs.
    libc = new Libc(process.getFunction("_exit"), process.getFunction("signal"), alarm);
  }

  /** Whether the JVM's own ways to exit have become unsafe. */
  public static boolean isNeeded() {
    return libc != null;
  }

  /** Has the kernel end the process after so long, with status 14, even if the JVM is stuck. */
  public static void atTheLatestIn(int seconds) {
    Libc c = libc;
    if (c != null) {
      // A container's first process ignores a signal that has no handler.
      c.signal().invokeVoid(new Object[] {SIGALRM, c.exit()});
      c.alarm().invokeVoid(new Object[] {seconds});
    }
  }

  /** Runs no hook and no handler. */
  public static void now(int status) {
    try {
      Libc c = libc;
      if (c != null) {
        c.exit().invokeVoid(new Object[] {status});
      }
    } finally {
      Runtime.getRuntime().halt(status);
    }
  }
}
