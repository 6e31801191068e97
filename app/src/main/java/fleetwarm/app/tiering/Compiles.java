package fleetwarm.app.tiering;

import fleetwarm.optimizer.Bets;
import fleetwarm.sharing.Grade;
import fleetwarm.sharing.Turn;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One unit's compiles: whether to ask for one, and what earlier ones have taught. */
final class Compiles {
  /** After this many wrong guesses a unit is compiled with all of its paths. */
  private static final int GUESSES = 3;

  /** What all units share. */
  static final class Shop {
    private final Thresholds thresholds;
    private final Compiler compiler;
    private final Executor executor;
    private long serial;

    Shop(Thresholds thresholds, Compiler compiler, Executor executor) {
      this.thresholds = thresholds;
      this.compiler = compiler;
      this.executor = executor;
    }

    Thresholds thresholds() {
      return thresholds;
    }
  }

  private final Unit unit;
  private final Shop shop;

  /** From the request until its result is in, or it is needless. */
  private @Nullable CompileRequest pending;

  /** How often code compiled here has been given up for its exits. */
  private int wrongGuesses;

  private boolean uncompilable;

  Compiles(Unit unit, Shop shop) {
    this.unit = unit;
    this.shop = shop;
  }

  /** Asks for a compile of a unit that has no code if it is time, or hurries one that is queued. */
  void consider(boolean inCrowd) {
    if (uncompilable || !(inCrowd || unit.heat.isHot())) {
      return;
    }
    CompileRequest queued = pending;
    Turn turn = turnAfter(queued);
    if (turn != null && queued == null) {
      pending = request(turn, inCrowd);
      shop.compiler.queue.add(pending);
      shop.executor.execute(shop.compiler);
    } else if (turn != null && queued != null && isOutdated(queued, turn)) {
      CompileRequest next = request(turn, inCrowd);
      pending = shop.compiler.queue.replace(queued, next) ? next : queued;
    }
  }

  private @Nullable Turn turnAfter(@Nullable CompileRequest queued) {
    if (unit.heat.isHot() && (queued == null || queued.turn().grade() == Grade.EARLY)) {
      return unit.slot.turnWhenHot(System.nanoTime());
    }
    return queued != null
        ? queued.turn()
        : unit.slot.turnWhenWarm(unit.heat.warmth(), System.nanoTime());
  }

  private boolean isOutdated(CompileRequest queued, Turn turn) {
    return turn.grade() != queued.turn().grade()
        || CompileRequest.bandOf(unit.heat.degrees(), turn) != queued.band();
  }

  private CompileRequest request(Turn turn, boolean inCrowd) {
    // In a crowd code comes early, which cuts the profiles short, also those of callees.
    Bets bets = new Bets(wrongGuesses < GUESSES, !unit.slot.isUnsteady(), inCrowd);
    int band = CompileRequest.bandOf(unit.heat.degrees(), turn);
    return new CompileRequest(unit.routine, unit.loopPc, bets, turn, band, shop.serial++);
  }

  /** Drops the request. If the compiler has it already, its result still comes. */
  void cancel() {
    if (pending != null) {
      shop.compiler.queue.cancel(pending);
      pending = null;
    }
  }

  /** Drops a request that the compiler has not taken, unless the unit is still hot. */
  void cancelIfCooled() {
    CompileRequest queued = pending;
    if (queued != null && !unit.heat.isHot() && shop.compiler.queue.cancel(queued)) {
      pending = null;
    }
  }

  void finished(CompileRequest request) {
    if (pending != null && pending.serial() == request.serial()) {
      pending = null;
    }
  }

  boolean isQueued() {
    return pending != null;
  }

  void giveUp() {
    uncompilable = true;
  }

  boolean isUncompilable() {
    return uncompilable;
  }

  /** Counts a wrong guess of local code. Returns false once another compile would not mend it. */
  boolean guessAgain() {
    boolean worthIt = wrongGuesses <= GUESSES + 1;
    wrongGuesses += worthIt ? 1 : 0;
    return worthIt;
  }
}
