package fleetwarm.hotspot.graal;

import fleetwarm.hotspot.claims.CpuFeature;
import fleetwarm.hotspot.claims.VmSetting;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.names.VmAddress;
import fleetwarm.hotspot.vm.CompilerHooks;
import fleetwarm.hotspot.vm.Digest;
import fleetwarm.hotspot.vm.VmConfig;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import jdk.vm.ci.amd64.AMD64;
import jdk.vm.ci.hotspot.HotSpotJVMCIRuntime;
import org.jspecify.annotations.Nullable;

/**
 * What Graal learns of the VM and the processor, once for all compiles. A setting becomes a claim
 * of every entry. An address outside the code cache is replaced by a marker, which is too far away
 * for any short encoding, and easy to find in the code.
 */
final class Machine implements CompilerHooks.ConfigReader {
  private static final String DATA = "CompilerToVM::Data::";

  /** The low bits of a marker take any constant that Graal adds to it. */
  private static final int ADDEND_BITS = 16;

  private static final long ADDEND_ZERO = 1L << (ADDEND_BITS - 1);

  /** These only tune code or Graal's own behaviour: it is right under any other value too. */
  private static final Pattern TUNING =
      Pattern.compile(
          "Allocate\\w*Prefetch\\w*|AVX3Threshold|PrintInlining|Inline|DontCompileHugeMethods|HugeMethodLimit|BootstrapJVMCI|.*::(L1_line_size|_has_intel_jcc_erratum|supports_avx512_simd_sort|_VTMS_notify_jvmti_events)");

  /** Answers that are right for every instance. The least region size only skips fewer barriers. */
  private static final Map<String, Object> FIXED =
      Map.of(
          "G1HeapRegion::LogOfHRGrainBytes", 20L, "VerifyBeforeGC", false, "VerifyAfterGC", false);

  /** Features that vary within a fleet, and that ordinary code gains nothing from. */
  private static final Pattern UNUSED_FEATURES =
      Pattern.compile(
          "HT|HV|SSE4A|TSC.*|RTM|FLUSH.*|CLWB|SERIALIZE|RDTSCP|RDPID|FSRM|GFNI|PKU|OSPKE|CET_.*|AVX_IFMA|SHA512");

  private final Recording recording;
  private final Map<Long, Name> markers = new ConcurrentHashMap<>();
  private final Map<Long, Name> entryPoints = new ConcurrentHashMap<>();
  private final long codeStart = Objects.requireNonNull(VmConfig.address("CodeCache::_low_bound"));
  private final long codeEnd = Objects.requireNonNull(VmConfig.address("CodeCache::_high_bound"));

  Machine(Recording recording) {
    this.recording = recording;
    AMD64 processor = (AMD64) HotSpotJVMCIRuntime.runtime().getHostJVMCIBackend().getTarget().arch;
    processor.getFeatures().removeIf(feature -> UNUSED_FEATURES.matcher(feature.name()).matches());
    processor.getFeatures().forEach(feature -> recording.claim(new CpuFeature(feature.name())));
    claim("CompactStrings"); // It fixes the contents of literals.
  }

  @Override
  public @Nullable Object flag(String name, @Nullable Object value) {
    if (FIXED.containsKey(name)) {
      return FIXED.get(name);
    }
    if (!TUNING.matcher(name).matches()) {
      claim(name);
    }
    return value;
  }

  @Override
  public @Nullable Object value(String name, @Nullable Object value, boolean pointer) {
    if (!pointer || !(value instanceof Long address) || address == -1) {
      return flag(name, value);
    }
    if (address == 0 && name.equals(DATA + "Universe_narrow_oop_base")) {
      claim(name);
    }
    // Graal leaves out what the VM lacks, but a base of zero is only luck.
    return address == 0 && !name.equals(DATA + "Universe_narrow_klass_base")
        ? 0
        : address(name, address);
  }

  @Override
  public long address(String name, long address) {
    if (address >= codeStart && address < codeEnd) {
      // Stubs that share their code here may not in an instance, so each name gets a byte of its
      // own.
      long unique = address;
      Name own = new VmAddress(name);
      while (!own.equals(entryPoints.computeIfAbsent(unique, key -> own))) {
        unique++;
      }
      return unique;
    }
    long marker = (Digest.of(name) & 0x0FFF_FFFF_FFFF_0000L) | 0x5000_0000_0000_0000L | ADDEND_ZERO;
    markers.put(marker >>> ADDEND_BITS, new VmAddress(name));
    return marker;
  }

  void addStub(long address, Name stub) {
    entryPoints.put(address, stub);
  }

  /** What a call of this address means. */
  Name calleeAt(long address) {
    Name name =
        addendOf(address) == 0 && markerIn(address) != null
            ? markerIn(address)
            : entryPoints.get(address);
    if (name == null) {
      throw new Unnameable("address", "the target of a call");
    }
    return name;
  }

  /** What eight bytes of code stand for, give or take {@link #addendOf}; or null. */
  @Nullable Name markerIn(long word) {
    return word >>> 60 == 5 ? markers.get(word >>> ADDEND_BITS) : null;
  }

  static long addendOf(long word) {
    return (word & ((1L << ADDEND_BITS) - 1)) - ADDEND_ZERO;
  }

  /** Wider vectors than the code's do no harm. */
  private void claim(String name) {
    recording.claim(new VmSetting(name, VmConfig.setting(name), name.equals("MaxVectorSize")));
  }
}
