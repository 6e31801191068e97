package fleetwarm.hotspot.capture;

import fleetwarm.hotspot.record.Compilation.Seen;
import fleetwarm.hotspot.vm.LongMap;
import fleetwarm.hotspot.vm.VmClass;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the classes in one compile's record. Even the smallest has all the VM's well-known classes,
 * so this makes no object for any. The record keeps them loaded.
 */
final class RecordedClasses {
  private final List<Seen> all;
  private final LongMap<Seen> byAddress;
  private final LongMap<Boolean> typed;
  private final long[] addresses;

  RecordedClasses(List<Seen> all) {
    this.all = all;
    byAddress = new LongMap<>(all.size());
    typed = new LongMap<>(2 * all.size());
    addresses = new long[all.size()];
    for (int i = 0; i < addresses.length; i++) {
      long klass = VmClass.addressOf(all.get(i).type());
      byAddress.put(klass, all.get(i));
      addresses[i] = klass;
      if (all.get(i).typed()) {
        addTyped(klass);
      }
    }
  }

  @Nullable Seen at(long klass) {
    return byAddress.get(klass);
  }

  /** Those with an internal name, of whatever loader. */
  List<Class<?>> called(String name) {
    List<Class<?>> found = new ArrayList<>();
    for (int i = VmClass.nextCalled(name, addresses, 0);
        i >= 0;
        i = VmClass.nextCalled(name, addresses, i + 1)) {
      if (!all.get(i).type().isHidden()) {
        found.add(all.get(i).type());
      }
    }
    return found;
  }

  /** Tells whether C2 has made a type of a class, or of a subtype. */
  boolean hasTyped(Class<?> type) {
    return typed.get(VmClass.addressOf(type)) != null;
  }

  private void addTyped(long klass) {
    if (typed.get(klass) == null) {
      typed.put(klass, true);
      for (int i = 0, count = VmClass.supertypesAt(klass); i < count; i++) {
        addTyped(VmClass.supertypeAt(klass, i));
      }
    }
  }
}
