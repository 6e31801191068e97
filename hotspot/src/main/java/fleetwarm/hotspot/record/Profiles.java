package fleetwarm.hotspot.record;

import fleetwarm.hotspot.vm.LongMap;
import fleetwarm.hotspot.vm.VmMethod;

/** Takes classes out of type profiles, while the service's threads write to them. */
public final class Profiles {
  private Profiles() {}

  /**
   * If the classes come there again, C2 then calls their methods without naming them. Tells whether
   * the method's profile had any.
   */
  public static boolean forget(LongMap<Class<?>> classes, VmMethod method) {
    VmProfile profile = VmProfile.of(method);
    if (profile == null) {
      return false;
    }
    boolean found = false;
    for (VmRecord record = profile.records(); record.next(); ) {
      for (int row = 0; row < record.rows(); row++) {
        long klass = record.receiver(row);
        found |= classes.get(klass) != null && record.clearReceiver(row, klass);
      }
      for (int i = 0; i < record.types(); i++) {
        long type = record.type(i);
        found |= classes.get(type & ~VmRecord.TYPE_FLAGS) != null && record.blurType(i, type);
      }
    }
    return found;
  }
}
