package fleetwarm.hotspot.vm;

/**
 * Whether the collector is ZGC. It moves objects and unloads classes while all threads run, so any
 * reference outside of a thread's own handles must be read through {@link Roots}.
 */
public final class Zgc {
  public static final boolean IS_ON = VmFlags.isOn("UseZGC");

  private Zgc() {}
}
