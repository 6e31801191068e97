package fleetwarm.hotspot.vm;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.hotspot.machine.VmTables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ProcessorTest {
  private static final int ICE_LAKE = 0x606A6;
  private static final int ZEN_4 = 0xA10F11;
  private static final int ZEN_5 = 0xB00F21;

  /** All three have the same instructions, but HotSpot gives Zen 4 another sort. */
  @Test
  void kindOf_otherVendorOrModel_differs() {
    assertThat(Processor.kindOf(Processor.INTEL, ICE_LAKE, 3)).isEqualTo("intel-6-106-avx512");
    assertThat(Processor.kindOf(Processor.AMD, ZEN_4, 3)).isEqualTo("amd-25-17-avx512");
    assertThat(Processor.kindOf(Processor.AMD, ZEN_5, 3)).isEqualTo("amd-26-2-avx512");
  }

  @Test
  void kindOf_otherStepping_differsOnlyWhereGenerationsShareAModel() {
    assertThat(Processor.kindOf(Processor.AMD, ZEN_4 + 1, 2))
        .isEqualTo(Processor.kindOf(Processor.AMD, ZEN_4, 2));
    assertThat(Processor.kindOf(Processor.INTEL, 0x50654, 2)).isEqualTo("intel-6-85.4-avx2");
    assertThat(Processor.kindOf(Processor.INTEL, 0x50657, 2)).isEqualTo("intel-6-85.7-avx2");
  }

  @Test
  void kind_ofThisHost_isAsTheKernelSays() throws IOException {
    Map<String, String> told =
        Files.readAllLines(Path.of("/proc/cpuinfo")).stream()
            .map(line -> line.split("\\s*: ", 2))
            .filter(pair -> pair.length == 2)
            .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1], (first, later) -> first));
    String vendor = "GenuineIntel".equals(told.get("vendor_id")) ? "intel" : "amd";

    assertThat(Processor.kind())
        .matches("%s-%s-%s[.-].+".formatted(vendor, told.get("cpu family"), told.get("model")));
  }

  @Test
  void withoutTheHosts_anyFeatures_keepsThoseThatChooseCode() {
    long ofCode = setOf("AVX2 AVX512F AVX512_IFMA AES SHA GFNI SERIALIZE");
    long ofTheHost =
        setOf("HT TSC TSCINV TSCINV_BIT HV RTM PKU OSPKE CET_IBT CET_SS ERMS FSRM RDTSCP RDPID");

    assertThat(Processor.withoutTheHosts(ofCode | ofTheHost)).isEqualTo(ofCode);
  }

  private static long setOf(String names) {
    return Stream.of(names.split(" "))
        .mapToLong(name -> 1L << VmTables.constant("VM_Version::CPU_" + name))
        .sum();
  }
}
