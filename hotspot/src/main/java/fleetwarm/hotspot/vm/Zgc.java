package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Make;

/**
 * Whether the collector is ZGC. It moves objects and unloads classes while all threads run, so any
 * reference outside of a thread's own handles must be read through {@link Roots}.
 */
public final class Zgc {
  public static final boolean IS_ON = VmFlags.isOn("UseZGC");

  private Zgc() {}

  /**
   * With {@code -Dfleetwarm.zgc=true} such a JVM shares code as any other. It is off because it has
   * not yet passed all that a JVM must. Turn it on only to try it; see journal/zgc.md.
   */
  static boolean isAllowed() {
    return IS_ON && Make.HAS_KNOWN_ZGC && Boolean.getBoolean("fleetwarm.zgc");
  }
}
