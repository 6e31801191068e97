package fleetwarm.hotspot.capture;

import fleetwarm.hotspot.jdk.Description;
import fleetwarm.hotspot.jdk.Description.Make;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.Symbols;
import fleetwarm.hotspot.machine.Symbols.Symbol;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.names.EntryPoint;
import fleetwarm.hotspot.names.InLibrary;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.names.Stub;
import fleetwarm.hotspot.vm.LongMap;
import fleetwarm.hotspot.vm.VmStubs;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Names the addresses of the VM's own code and data. */
public final class Places {
  /** A name, and the address that it has here. That is at or before the one that was asked for. */
  record Place(Name name, long address) {}

  private static final long LOW = Raw.word(VmTables.offset("CodeCache::_low_bound"));
  private static final long HIGH = Raw.word(VmTables.offset("CodeCache::_high_bound"));

  /** What saves wide vectors at a safepoint. A VM that uses none itself has no such code. */
  static final Name WIDE_SAFEPOINT = findWideSafepoint();

  private final List<EntryPoint> entryPoints = new ArrayList<>();
  private final LongMap<Place> known = new LongMap<>();

  public Places() {
    // These lie in a library of their own. The VM picks one for its processor, or has none.
    add("array_sort", Unexported.STUB_ROUTINES_ARRAY_SORT);
    add("array_partition", Unexported.STUB_ROUTINES_ARRAY_PARTITION);
    add("throw_delayed_overflow", Unexported.STUB_ROUTINES_THROW_DELAYED_OVERFLOW);
    for (String holder : List.of(Description.RUNTIME_OF_C2, Description.SHARED_RUNTIME)) {
      for (Symbol symbol : Symbols.startingWith(holder)) {
        String name = symbol.name();
        int start = name.indexOf('_', holder.length());
        boolean toBlob = name.endsWith("_blobE");
        boolean toCode = name.endsWith("_JavaE") || name.contains("_notify_jvmti_vthread_");
        if (symbol.size() == Long.BYTES && (toBlob || toCode)) {
          entryPoints.add(
              new EntryPoint(
                  name.substring(start + 1, name.length() - 1),
                  offsetOf(symbol.address()),
                  toBlob));
        }
      }
    }
    if (Make.NAMES_COPIERS_BY_PROCESSOR) {
      addCopiers();
    }
  }

  /** Such a stub goes by the VM's pointer to it. */
  private void addCopiers() {
    for (Symbol symbol : Symbols.startingWith(Description.STUB_ROUTINES)) {
      String name = symbol.name();
      if (name.endsWith("_arraycopyE") || name.endsWith("_arraycopy_uninitE")) {
        String label =
            name.substring(
                name.indexOf('_', Description.STUB_ROUTINES.length()) + 1, name.length() - 1);
        entryPoints.add(new EntryPoint(label, offsetOf(symbol.address()), false));
      }
    }
  }

  /** Takes a static that not every JDK has. */
  private void add(String label, String holder) {
    if (!holder.isEmpty()) {
      entryPoints.add(new EntryPoint(label, offsetOf(Libjvm.symbol(holder)), false));
    }
  }

  /** Null if the address is none of the VM's, or lies inside of code that may differ elsewhere. */
  @Nullable Place of(long address) {
    Place place = known.get(address);
    if (place == null) {
      place = find(address);
      if (place != null) {
        known.put(address, place);
      }
    }
    return place;
  }

  /** Only such an address is within a short call's reach in every process. */
  static boolean isInCodeCache(long address) {
    return address >= LOW && address < HIGH;
  }

  private static Name findWideSafepoint() {
    String label = "polling_page_vectors_safepoint_handler_blob";
    long holder = Libjvm.symbol(Unexported.SHARED_RUNTIME_WIDE_SAFEPOINT_HANDLER_BLOB);
    return new EntryPoint(label, offsetOf(holder), true);
  }

  private @Nullable Place find(long address) {
    if (Libjvm.contains(address)) {
      return new Place(new InLibrary(offsetOf(address)), address);
    }
    for (EntryPoint entry : entryPoints) {
      if (address != 0 && entry.address() == address) {
        return new Place(entry, address);
      }
    }
    if (!isInCodeCache(address)) {
      return null;
    }
    VmStubs.Stub stub = VmStubs.around(address);
    if (stub == null || !Libjvm.contains(stub.name()) || VmStubs.named(stub.name()) == null) {
      return null;
    }
    int size = address == stub.begin() ? Stub.ANY_SIZE : (int) (stub.end() - stub.begin());
    return new Place(new Stub(Raw.text(stub.name()), offsetOf(stub.name()), size), stub.begin());
  }

  private static int offsetOf(long address) {
    return Math.toIntExact(address - Libjvm.BASE);
  }
}
