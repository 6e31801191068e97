package fleetwarm.hotspot.vm;

import java.util.ArrayList;
import java.util.List;

/**
 * The classes in descriptors. A request to C2 first loads those of its method, on the thread that
 * asks. C2 depends on that: it takes a parameter whose class is not loaded to be always null.
 */
public final class Descriptors {
  private Descriptors() {}

  /** The internal names of the classes, and of the elements' classes. */
  public static List<String> namesIn(String descriptor) {
    List<String> names = new ArrayList<>();
    for (int at = descriptor.indexOf('L'), end; at >= 0; at = descriptor.indexOf('L', end)) {
      end = descriptor.indexOf(';', at);
      names.add(descriptor.substring(at + 1, end));
    }
    return names;
  }

  /** Tells whether a request to C2 would define no class, and call no loader of the service's. */
  public static boolean areAtHand(VmMethod method) {
    VmLoader loader = method.holder.loader();
    VmLoader boot = method.holder.vm.loaders.of(Object.class);
    for (String name : namesIn(method.descriptor())) {
      if (loader.asked(name) == null) {
        Class<?> ofTheJdk = boot.asked(name);
        if (ofTheJdk == null || !loader.delegates(ofTheJdk)) {
          return false;
        }
      }
    }
    return true;
  }
}
