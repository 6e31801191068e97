package fleetwarm.optimizer;

import fleetwarm.claims.ClaimSet;
import fleetwarm.runtime.code.Code;
import fleetwarm.runtime.model.Modules;
import fleetwarm.runtime.model.Routine;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compiles routines of one guest process. Equal bytecode, profiles and facts give equal code. */
public final class Optimizer {
  private final Modules modules;
  private final Facts.Memory memory = new Facts.Memory();

  /** The code, what it relies on, and the routines that were inlined into it. */
  public record Result(Code code, ClaimSet<Modules> claims, List<Routine> inlined) {}

  public Optimizer(Modules modules) {
    this.modules = modules;
  }

  /**
   * Returns null for a routine that is too large for the form of the code, or for what the guest
   * has left of the heap.
   *
   * @param loopPc the head of the loop to enter at, or {@link Code#CALL_ENTRY}
   */
  public @Nullable Result compile(Routine routine, int loopPc, Bets bets) {
    Result result = attempt(routine, loopPc, bets, true);
    return result != null ? result : attempt(routine, loopPc, bets, false);
  }

  private @Nullable Result attempt(Routine routine, int loopPc, Bets bets, boolean inline) {
    Facts facts = new Facts(modules, memory);
    Compilation compilation = new Compilation(facts, bets, inline);
    try {
      RoutineParser.parseRoot(compilation, routine, loopPc);
      Code code = new Emitter(compilation).emit(loopPc);
      return new Result(code, facts.seal(), compilation.inlined);
    } catch (Bailout | OutOfMemoryError e) {
      return null;
    }
  }
}
