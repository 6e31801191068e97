package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;

/**
 * The hooks that hear a method report its calls to the VM. There can be several, but only one
 * thread adds any at a time.
 */
public final class Reports {
  /** At every 128th call. */
  public static final Reports OF_INTERPRETER = new Reports(Hook.COUNTER_OVERFLOW);

  /** At about every thousandth call. */
  public static final Reports OF_C1 = new Reports(Hook.REPORT_OF_C1);

  private final String place;

  /** Holds the address of the latest hook. */
  private final long latest = Raw.allocate(Long.BYTES);

  private boolean areHeard;

  private Reports(String place) {
    this.place = place;
  }

  /** Where a new hook is to pass a report on. */
  public synchronized long next() {
    return areHeard ? Raw.word(latest) : Detours.callee(place);
  }

  /** It stays for good, and hears each report before the earlier ones. */
  public synchronized void add(long hook) {
    Raw.UNSAFE.putLongVolatile(null, latest, hook);
    if (!areHeard) {
      Procedure p = new Procedure();
      p.passTo(p.load(Word.of(latest), 0));
      new Detours().redirect(place, p.finish());
      areHeard = true;
    }
  }
}
