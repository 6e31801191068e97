package fleetwarm.lab.measure;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;

/** What the operating system says of a live process. */
final class Usage {
  private Usage() {}

  /** NaN once the process has ended, and on any system but Linux. */
  static double peakResidentMb(Process process) {
    return status(process.pid(), "VmHWM")
        .map(kibibytes -> Long.parseLong(kibibytes.split(" ")[0]) * 1024 / 1e6)
        .orElse(Double.NaN);
  }

  static double cpuSeconds(Process process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3;
  }

  /**
   * The CPU time of the process's compiler threads, the host JVM's and fleetwarm's. Linux keeps the
   * first 15 letters of a thread's name. On other systems this is 0.
   */
  static double compilerCpuSeconds(Process process) {
    double nanos = 0;
    try (var threads = Files.newDirectoryStream(Path.of("/proc/" + process.pid() + "/task"))) {
      for (Path thread : threads) {
        if (read(thread.resolve("comm")).toLowerCase(Locale.ROOT).contains("compi")) {
          nanos += Double.parseDouble(("0" + read(thread.resolve("schedstat"))).split(" ")[0]);
        }
      }
    } catch (IOException | DirectoryIteratorException e) {
      return 0;
    }
    return nanos / 1e9;
  }

  static Optional<String> status(long pid, String field) {
    return read(Path.of("/proc/" + pid + "/status"))
        .lines()
        .filter(line -> line.startsWith(field + ":"))
        .map(line -> line.substring(field.length() + 1).strip())
        .findFirst();
  }

  /** Empty if the process or thread has ended. */
  private static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      return "";
    }
  }
}
