package fleetwarm.lab.measure;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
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

  static Optional<String> status(long pid, String field) {
    return read(Path.of("/proc/" + pid + "/status"))
        .lines()
        .filter(line -> line.startsWith(field + ":"))
        .map(line -> line.substring(field.length() + 1).strip())
        .findFirst();
  }

  /** Empty if the process or thread has ended. */
  static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      return "";
    }
  }
}
