package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;

/**
 * The kind of processor, as the VM sees it after flags such as {@code -XX:UseAVX}. HotSpot chooses
 * instructions, intrinsics and stubs by the vendor, the model and the features. So these are part
 * of the fingerprint, and each kind has its own build. See journal/kinds-of-processor.md.
 */
public final class Processor {
  /**
   * Features that a hypervisor, a kernel or microcode turns on and off among hosts of one model. No
   * compiled code needs them.
   */
  private static final String OF_THE_HOST =
      " ht tsc tscinv tscinvbit hv rtm pku ospke cet_ibt cet_ss erms fsrm rdtscp rdpid ";

  /** The VM keeps CPUID's answers in order, so the vendor's first letters and leaf 1 lie here. */
  private static final int VENDOR_AT = 4;

  private static final int SIGNATURE_AT = 16;

  /** "Genu" and "Auth". */
  static final int INTEL = 0x756E6547;

  static final int AMD = 0x68747541;

  /** Skylake, Cascade Lake and Cooper Lake, which HotSpot tells apart by their steppings. */
  private static final int SKYLAKE_SERVER = 85;

  private Processor() {}

  /** A short name such as {@code intel-6-143-avx512}: vendor, family, model and widest vectors. */
  public static String kind() {
    long answers = Libjvm.symbol(Unexported.VM_VERSION_CPUID_INFO);
    return kindOf(
        Raw.i4(answers + VENDOR_AT), Raw.i4(answers + SIGNATURE_AT), (int) VmFlags.get("UseAVX"));
  }

  static String kindOf(int vendor, int signature, int avxLevel) {
    int family = (signature >> 8 & 0xF) + (signature >> 20 & 0xFF);
    int model = (signature >> 4 & 0xF) | (signature >> 12 & 0xF0);
    String maker = vendor == INTEL ? "intel" : vendor == AMD ? "amd" : Integer.toHexString(vendor);
    String stepping = vendor == INTEL && model == SKYLAKE_SERVER ? "." + (signature & 0xF) : "";
    String vectors =
        switch (avxLevel) {
          case 0 -> "sse";
          case 1 -> "avx";
          case 2 -> "avx2";
          default -> "avx512";
        };
    return maker + "-" + family + "-" + model + stepping + "-" + vectors;
  }

  /** The VM's bits for the features that its compilers and stubs may use. */
  static long features() {
    return withoutTheHosts(Raw.word(VmTables.offset("VM_Version::_features")));
  }

  static long withoutTheHosts(long features) {
    long names = Libjvm.symbol(Unexported.VM_VERSION_FEATURES_NAMES);
    long kept = features;
    for (long rest = features; rest != 0; rest &= rest - 1) {
      String name =
          Raw.text(Raw.word(names + (long) Long.BYTES * Long.numberOfTrailingZeros(rest)));
      if (OF_THE_HOST.contains(" " + name + " ")) {
        kept &= ~Long.lowestOneBit(rest);
      }
    }
    return kept;
  }
}
