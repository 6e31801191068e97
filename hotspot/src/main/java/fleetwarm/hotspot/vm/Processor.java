package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Make;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;

/** The processor's features as the VM has them, after flags such as {@code -XX:UseAVX}. */
public final class Processor {
  private static final long FEATURES = VmTables.offset("VM_Version::_features");

  private Processor() {}

  /** A set of the features that the VM names, as in {@code "AVX2 FMA"}. */
  public static long setOf(String names) {
    long set = 0;
    for (String name : names.split(" ")) {
      if (!Make.LACKS_FEATURES.contains(" " + name + " ")) {
        set |= 1L << VmTables.constant("VM_Version::CPU_" + name);
      }
    }
    return set;
  }

  public static long features() {
    return Raw.word(FEATURES);
  }

  /** Keeps the compilers from using some features from now on. */
  public static void deny(long set) {
    Raw.UNSAFE.getAndBitwiseAndLong(null, FEATURES, ~set);
  }

  public static String namesOf(long set) {
    long names = Libjvm.symbol(Unexported.VM_VERSION_FEATURES_NAMES);
    StringBuilder text = new StringBuilder();
    for (long rest = set; rest != 0; rest &= rest - 1) {
      text.append(' ')
          .append(Raw.text(Raw.word(names + (long) Long.BYTES * Long.numberOfTrailingZeros(rest))));
    }
    return text.toString().strip();
  }
}
