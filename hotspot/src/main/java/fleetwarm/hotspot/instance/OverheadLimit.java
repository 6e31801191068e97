package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.VmFlags;

/**
 * After five collections in a row that took nearly all the time and freed next to nothing, the VM
 * refuses the next allocation, even if there is room for it. Those that our failed allocations set
 * off must not count against the service. While the limit is lifted, each one resets the count.
 */
final class OverheadLimit {
  private static final int UNREACHABLE_PERCENT = 101;

  private final long address = VmFlags.addressOf("GCTimeLimit");
  private final int percent = Raw.i4(address);
  private boolean lifted;

  OverheadLimit() {
    // Resolving the call takes heap, which is gone when it is needed.
    set(percent);
  }

  void lift() {
    lifted = true;
    set(UNREACHABLE_PERCENT);
  }

  void restore() {
    lifted = false;
    set(percent);
  }

  boolean isLifted() {
    return lifted;
  }

  private void set(int value) {
    Raw.UNSAFE.putIntVolatile(null, address, value);
  }
}
