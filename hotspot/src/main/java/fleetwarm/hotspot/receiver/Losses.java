package fleetwarm.hotspot.receiver;

import fleetwarm.hotspot.install.MethodLookout;
import fleetwarm.hotspot.install.MethodState;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.sharing.Sharing;
import fleetwarm.sharing.Slot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Watches installed code, and decides what becomes of a routine once the VM has dropped it. */
final class Losses {
  /** A young process takes paths that an old one never does. Code gets so many more chances. */
  private static final int CHANCES = Integer.getInteger("fw.chances", 3);

  /** Code that is displaced more often than this has something against it. */
  private static final int MAX_RETURNS = 12;

  /** C2 inlines a smaller method wherever it is called, and needs no profile of it. */
  private static final int SMALL_BYTES = Integer.getInteger("fw.small", 35);

  private static final int OPAQUE = 0x80;

  private final MethodLookout running = new MethodLookout();
  private final Totals totals;

  /** For each routine: its code's number, its method's traps then, and its losses so far. */
  private int[] compileIds = new int[0];

  private byte[] traps = new byte[0];

  /** With {@link #OPAQUE} if we have kept its method from being inlined. */
  private byte[] losses = new byte[0];

  Losses(Totals totals) {
    this.totals = totals;
  }

  void watch(int number, long id, VmMethod method, int compileId) {
    if (number >= compileIds.length) {
      compileIds = Arrays.copyOf(compileIds, number + number / 2 + 1024);
      traps = Arrays.copyOf(traps, compileIds.length);
      losses = Arrays.copyOf(losses, compileIds.length);
    }
    compileIds[number] = compileId;
    traps[number] = (byte) MethodState.trapsOf(method);
    // Shared code collects no profile, so the local C2 would inline its method badly and slowly.
    if (method.codeSize() > SMALL_BYTES
        && !method.hasFlags(VmMethod.FORCE_INLINE)
        && method.addFlags(VmMethod.DONT_INLINE)) {
      losses[number] |= (byte) OPAQUE;
    }
    running.awaitLoss(id, number, compileId);
  }

  /** For a routine that now stands for a method of another loader. */
  void forget(int number) {
    if (number < compileIds.length) {
      compileIds[number] = 0;
      losses[number] = 0;
    }
  }

  /** Returns the slots of the routines that have lost their code, and may take some again. */
  List<MethodSlot> look(Sharing<World> sharing, World world) {
    List<MethodSlot> slots = new ArrayList<>(0);
    for (int i = 0, due = running.look(); i < due; i++) {
      int number = running.number(i);
      if (running.compileId(i) == compileIds[number] && sharing.isResting(number)) {
        slots.add(new MethodSlot(number, running.method(i), world, this, totals));
      }
    }
    for (MethodSlot slot : slots) {
      VmMethod method = world.vm.methodWith(slot.method);
      sharing
          .want(slot.number, slot)
          .lose(method == null ? Slot.Loss.MAY_RETURN : judge(slot.number, method));
    }
    return slots;
  }

  private Slot.Loss judge(int number, VmMethod method) {
    if ((losses[number] & OPAQUE) != 0) {
      method.removeFlags(VmMethod.DONT_INLINE);
    }
    int count = Math.min((losses[number] & (OPAQUE - 1)) + 1, MAX_RETURNS + 1);
    losses[number] = (byte) count;
    if ((byte) MethodState.trapsOf(method) == traps[number]) {
      // A compile that was under way took its place, or a bet was lost. Then it cannot return.
      totals.displaced++;
      return count > MAX_RETURNS ? Slot.Loss.FOR_GOOD : Slot.Loss.MAY_RETURN;
    }
    totals.traps++;
    totals.wrongGuesses += count > CHANCES ? 1 : 0;
    return count > CHANCES ? Slot.Loss.WRONG_GUESS : Slot.Loss.MAY_RETURN;
  }
}
