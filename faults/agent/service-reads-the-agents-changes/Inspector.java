import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Prints what a page of diagnostics would. */
public class Inspector {
  static final String FLAGS =
      "MaxMetaspaceSize MaxHeapSize Tier23InlineeNotifyFreqLog Tier3InvocationThreshold"
          + " Tier4InvocationThreshold ProfileMaturityPercentage GCTimeLimit";

  static int mix(int x) {
    return (x * 31 + 7) ^ (x >>> 3);
  }

  public static void main(String[] arguments) throws Exception {
    long sum = 0;
    for (int i = 0; i < 5; i++) sum += mix(i);
    System.in.read();
    for (int i = 0; i < 30_000_000; i++) sum += mix(i) & 1;
    System.out.println(sum);
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    for (String flag : FLAGS.split(" ")) {
      System.out.println(flag + " " + jvm.getVMOption(flag).getValue());
    }
    List<String> mappings = Files.readAllLines(Path.of("/proc/self/maps"));
    printPieces(mappings, "libjvm.so");
    printPieces(mappings, "libc.so.6");
  }

  /** Those that adjoin the lowest, which a tool takes for the library. */
  static void printPieces(List<String> mappings, String library) {
    long next = 0;
    for (String line : mappings) {
      String[] fields = line.split("[- ]", 3);
      long start = Long.parseUnsignedLong(fields[0], 16);
      if (line.endsWith("/" + library) && (next == 0 || start == next)) {
        next = Long.parseUnsignedLong(fields[1], 16);
        System.out.println(library + " " + fields[2].substring(0, 4) + " " + (next - start));
      }
    }
  }
}
