package fleetwarm.hotspot.instance;

import fleetwarm.client.OwnThread;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.vm.VmThread;

/**
 * Keeps other agents' transformers off our threads. There one could wait for a lock of main's while
 * main waits for the class, or meet a class that it needs itself, which the VM then fails for good.
 */
final class Seclusion implements Runnable {
  private Seclusion() {}

  /** Before main, and before any of our threads starts. */
  static void arrange() {
    if (!VmThread.canHide()) {
      throw new UnsupportedJvm("its threads have another layout");
    }
    JdkClasses.start();
    OwnThread.beginWith(new Seclusion());
  }

  @Override
  public void run() {
    VmThread.hideFromAgents();
  }
}
