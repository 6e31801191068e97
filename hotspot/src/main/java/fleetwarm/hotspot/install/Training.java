package fleetwarm.hotspot.install;

import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.vm.VmFlags;

/**
 * Hides an AOT cache's training run from the JVM's choice of what to compile. That choice follows
 * the run, whatever the thresholds are: an instance would compile what is about to be installed,
 * and a seeder would not profile. See journal/across-archives.md.
 */
public final class Training {
  /** A word that is not 0 while each method counts as one that the run has not seen. */
  private static final long IS_HIDDEN = Raw.allocate(Long.BYTES);

  static {
    // The flag itself must stay on, as C2 reads the run's profiles by it.
    if (!Hook.TRAINING.isEmpty() && VmFlags.isOn("AOTReplayTraining")) {
      try {
        redirect();
      } catch (UnsupportedJvm onlyCostsTime) {
        // A seeder and the doctor name the hook.
      }
    }
  }

  private Training() {}

  public static void hide(boolean hides) {
    Raw.UNSAFE.putLongVolatile(null, IS_HIDDEN, hides ? 1 : 0);
  }

  private static void redirect() {
    Procedure p = new Procedure();
    Label ask = p.label();
    p.jumpIfZero(p.load(Word.of(IS_HIDDEN), 0), ask);
    p.give(Word.ZERO);
    p.mark(ask);
    p.passTo(Detours.callee(Hook.TRAINING));
    new Detours().redirect(Hook.TRAINING, p.finish());
  }
}
