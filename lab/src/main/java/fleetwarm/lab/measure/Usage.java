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

  /**
   * Seconds since the machine started.
   *
   * @param idle for which each core has had nothing to do
   * @param disk that part of it all in which a thread waited for a disk
   * @param network in soft interrupts
   */
  @SuppressWarnings("ArrayRecordComponent")
  record CoreTimes(double[] idle, double disk, double network) {}

  static CoreTimes of(Cores cores) {
    double[] idle = new double[cores.count()];
    double disk = 0;
    double network = 0;
    for (String line : read(Path.of("/proc/stat")).split("\n", -1)) {
      String[] fields = line.split(" ", 9);
      for (int i = 0; i < cores.numbers().size(); i++) {
        if (fields[0].equals("cpu" + cores.numbers().get(i))) {
          idle[i] = (Long.parseLong(fields[4]) + Long.parseLong(fields[5])) / 100.0;
          disk += Long.parseLong(fields[5]) / 100.0;
          network += Long.parseLong(fields[7]) / 100.0;
        }
      }
    }
    return new CoreTimes(idle, disk, network);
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
