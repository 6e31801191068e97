package fleetwarm.app.tiering;

import fleetwarm.codec.MalformedException;
import fleetwarm.runtime.code.Code;
import fleetwarm.runtime.code.CodeReader;
import fleetwarm.runtime.model.LinkException;
import fleetwarm.runtime.model.LinkedCode;
import fleetwarm.runtime.model.Modules;
import fleetwarm.runtime.model.Routine;
import fleetwarm.sharing.Candidate;
import fleetwarm.sharing.Installer;
import fleetwarm.sharing.Sharing;
import fleetwarm.sharing.Slot;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What is compiled as one: a routine, or a routine from the head of one of its loops. It links,
 * installs and discards the unit's code.
 */
final class Unit implements Installer<Modules> {
  final Routine routine;
  final int loopPc;
  final Heat heat;
  final Compiles compiles;
  final Slot<Modules> slot;

  /** Chains a routine's unit to those of its loops. */
  @Nullable Unit nextLoop;

  private final CodeSpace space;
  private @Nullable LinkedCode linked;
  private long linkedBytes;
  private int exits;
  private int windowStart;

  Unit(Routine routine, int loopPc, Sharing<Modules> sharing, Compiles.Shop shop, CodeSpace space) {
    this.space = space;
    this.routine = routine;
    this.loopPc = loopPc;
    heat = new Heat(routine, loopPc, shop.thresholds());
    compiles = new Compiles(this, shop);
    slot =
        sharing.want(loopPc == Code.CALL_ENTRY ? routine.toString() : routine + "@" + loopPc, this);
  }

  @Nullable LinkedCode linked() {
    return linked;
  }

  @Override
  public Outcome install(Candidate<Modules> candidate) {
    boolean cached = candidate.isFromCache();
    Code code = cached ? CodeReader.read(candidate.code()) : ((LocalCode) candidate.local()).code();
    if (code.loopPc() != loopPc) {
      throw new MalformedException("the code is for another entry point");
    }
    try {
      linked = new LinkedCode(routine, code);
    } catch (LinkException e) {
      if (cached) {
        return Outcome.LATER; // It names something that needs a plugin, such as a lambda's site.
      }
      compiles.giveUp();
      return Outcome.REFUSED;
    }
    linked.tieringState = this;
    resize(CodeSpace.bytesOf(code));
    exits = 0;
    windowStart = 0;
    if (loopPc == Code.CALL_ENTRY) {
      routine.code = linked;
    } else {
      routine.jumpsUntilAttention = 0;
    }
    compiles.cancel();
    return Outcome.INSTALLED;
  }

  @Override
  public void discard() {
    Objects.requireNonNull(linked).valid = false;
    if (loopPc == Code.CALL_ENTRY) {
      routine.code = null;
    }
    resize(0);
    heat.reset();
    heat.askForAttention();
    linked = null; // Last, as a discard that runs out of stack is repeated.
  }

  private void resize(long bytes) {
    space.add(bytes - linkedBytes);
    linkedBytes = bytes;
  }

  /** Entries are left for the unit's next call, unless they can spare a compile now. */
  @Override
  public boolean offered() {
    heat.askForAttention();
    return compiles.isQueued();
  }

  /** Counts an exit of the installed code, and tells whether they now come too often. */
  boolean keepsExiting(int entries, Thresholds thresholds) {
    if (entries - windowStart > thresholds.exitWindow()) {
      windowStart = entries;
      exits = 0;
    }
    return ++exits >= thresholds.exitLimit();
  }
}
