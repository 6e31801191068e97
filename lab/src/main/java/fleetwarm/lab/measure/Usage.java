package fleetwarm.lab.measure;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** What the operating system says of a live process. */
final class Usage {
  private Usage() {}

  /** NaN once the process has ended, and on any system but Linux. */
  static double peakResidentMb(Process process) {
    return megabytes(process, "VmHWM");
  }

  static double residentMb(Process process) {
    return megabytes(process, "VmRSS");
  }

  private static double megabytes(Process process, String field) {
    return status(process.pid(), field)
        .map(kibibytes -> Long.parseLong(kibibytes.split(" ")[0]) * 1024 / 1e6)
        .orElse(Double.NaN);
  }

  static double cpuSeconds(Process process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3;
  }

  /** The time for which each of these cores has had nothing to do. */
  static double[] idleSeconds(List<Integer> cores) {
    double[] seconds = new double[cores.size()];
    for (String line : read(Path.of("/proc/stat")).split("\n", -1)) {
      String[] fields = line.split(" ", 7);
      for (int i = 0; i < seconds.length; i++) {
        if (fields[0].equals("cpu" + cores.get(i))) {
          seconds[i] = (Long.parseLong(fields[4]) + Long.parseLong(fields[5])) / 100.0;
        }
      }
    }
    return seconds;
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
