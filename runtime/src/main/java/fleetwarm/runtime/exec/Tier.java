package fleetwarm.runtime.exec;

import fleetwarm.runtime.model.LinkedCode;
import fleetwarm.runtime.model.Routine;
import org.jspecify.annotations.Nullable;

/** The policy that decides which routines get optimized code. The defaults only ever interpret. */
public interface Tier {
  /**
   * A routine is about to be interpreted, and its {@link Routine#callsUntilAttention} have run out.
   * Set them again, and perhaps {@link Routine#code}, which this very call then runs.
   */
  default void called(Routine routine) {
    routine.callsUntilAttention = Integer.MAX_VALUE;
  }

  /**
   * An interpreted frame is at the head of a loop, and its routine's {@link
   * Routine#jumpsUntilAttention} have run out. Set them again, and return code to go on in, if any.
   */
  default @Nullable LinkedCode looping(Routine routine, int pc) {
    routine.jumpsUntilAttention = Integer.MAX_VALUE;
    return null;
  }

  /** Valid code is leaving for the interpreter because its profile guessed wrong. */
  default void exited(LinkedCode code) {}

  /** The guest's heap is full, so drop what can be had again. */
  default void giveUpMemory() {}
}
