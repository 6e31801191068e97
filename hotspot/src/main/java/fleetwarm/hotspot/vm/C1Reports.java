package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;

/**
 * The hooks that hear C1's code report to the VM, which it does about every thousandth call. There
 * can be several, as an instance may become a seeder. Only one role adds any at a time.
 */
public final class C1Reports {
  /** Holds the address of the latest hook. */
  private static final long LATEST = Raw.allocate(Long.BYTES);

  private static boolean areHeard;

  private C1Reports() {}

  /** Where a new hook is to pass a report on. */
  public static synchronized long next() {
    return areHeard ? Raw.word(LATEST) : Detours.callee(Hook.REPORT_OF_C1);
  }

  /** It stays for good, and hears each report before the earlier ones. */
  public static synchronized void add(long hook) {
    Raw.UNSAFE.putLongVolatile(null, LATEST, hook);
    if (!areHeard) {
      Procedure p = new Procedure();
      p.passTo(p.load(Word.of(LATEST), 0));
      new Detours().redirect(Hook.REPORT_OF_C1, p.finish());
      areHeard = true;
    }
  }
}
