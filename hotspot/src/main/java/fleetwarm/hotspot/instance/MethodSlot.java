package fleetwarm.hotspot.instance;

import fleetwarm.codec.ByteReader;
import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.names.Routine;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.CodeCache;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.sharing.Candidate;
import fleetwarm.sharing.Compiled;
import fleetwarm.sharing.Installer;
import fleetwarm.sharing.Sharing;
import fleetwarm.sharing.Slot;
import org.jspecify.annotations.Nullable;

/**
 * One method that has entries, or is to get one: it installs the code, and notices when it has
 * gone.
 */
public final class MethodSlot implements Installer<World> {
  /** Code that is displaced more often than this has something against it. */
  private static final int MAX_RETURNS = 8;

  public final VmMethod method;
  private final World world;
  private final Totals totals;
  private final boolean seeder;
  private final Slot<World> slot;
  private CodeCache.@Nullable Installed code;
  private int trapsAtInstall;
  private long callsInPlace;
  private int returns;

  /** What all slots add up. */
  static final class Totals {
    long installNs;
    long installs;
    long exits;
    long displaced;
    long leftToC2;
    long refusedByVm;
    long wrongGuesses;
  }

  /**
   * Code from this process's own compiler, whose lost speculations that compiler should hear of.
   */
  public interface Local extends Compiled<World> {
    CodeCache.Speculations speculations();
  }

  MethodSlot(
      Routine routine,
      VmMethod method,
      Sharing<World> sharing,
      World world,
      Totals totals,
      boolean seeder) {
    this.method = method;
    this.world = world;
    this.totals = totals;
    this.seeder = seeder;
    slot = sharing.want(routine.toString(), this);
  }

  public Slot<World> slot() {
    return slot;
  }

  @Override
  public Outcome install(Candidate<World> candidate) {
    if (!seeder && method.level() == VmMethod.TOP_LEVEL) {
      totals.leftToC2++;
      return Outcome.LATER;
    }
    long startNs = System.nanoTime();
    Local local = candidate.isFromCache() ? null : (Local) candidate.local();
    Image.Ready image =
        Image.link(local == null ? candidate.code() : new ByteReader(local.encode()), world);
    if (!(image.owner() instanceof VmMethod owner) || owner.address() != method.address()) {
      return Outcome.MALFORMED;
    }
    method.takeExits();
    callsInPlace = method.calls();
    trapsAtInstall = method.traps();
    code =
        CodeCache.installMethod(
            image.linked(),
            local == null
                ? CodeCache.Speculations.unread(image.speculationBytes())
                : local.speculations());
    totals.installNs += System.nanoTime() - startNs;
    totals.installs++;
    totals.refusedByVm += code == null ? 1 : 0;
    return code == null ? Outcome.REFUSED : Outcome.INSTALLED_KEEP_BYTES;
  }

  @Override
  public void discard() {
    if (code != null && code.isCodeOf(method)) {
      code.discard();
    }
    code = null;
  }

  /** Tells the gate if the VM has dropped the code, and returns whether it has. */
  boolean noticeLoss() {
    if (code == null) {
      return false;
    }
    boolean inPlace = code.isCodeOf(method);
    if (inPlace) {
      int exits = method.takeExits();
      totals.exits += exits;
      // A seeder can do better than to put up with an exit.
      if (exits == 0 || !seeder) {
        return false;
      }
    }
    if (inPlace || method.traps() != trapsAtInstall) {
      totals.wrongGuesses++;
      slot.lose(Slot.Loss.WRONG_GUESS);
    } else if (method.level() == 0 && method.calls() == callsInPlace) {
      return false; // The VM sweeps out code that nobody calls. It can stay out until somebody
      // does.
    } else {
      // Or a compile that was already queued took its place, or an assumption broke. If it was
      // that, the VM refuses it when it comes back.
      totals.displaced++;
      slot.lose(++returns > MAX_RETURNS ? Slot.Loss.FOR_GOOD : Slot.Loss.MAY_RETURN);
    }
    return true;
  }
}
