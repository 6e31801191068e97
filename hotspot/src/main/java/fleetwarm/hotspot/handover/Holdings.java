package fleetwarm.hotspot.handover;

import fleetwarm.hotspot.heat.HeatMap;
import fleetwarm.hotspot.vm.VmMethod;

/** What a {@link Handover} needs of the receiver. */
public interface Holdings {
  /** Of the code with this number. {@link HeatMap#WHOLE} if it is not shared. */
  int seedersShareOf(int compileId);

  boolean hasHeatMap();

  boolean hasServedAny();

  /** The number of the code that the method with this id runs, if that is C2's, or else 0. */
  int optimizedCodeOf(long method);

  /** Tells whether the method with this {@link VmMethod#id} runs shared code. */
  boolean serves(long method);

  /** No shared code goes into the method again, and the loss of what it has does not count. */
  void release(VmMethod method);
}
