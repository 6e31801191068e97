package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.code.Header;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The JVM as a {@link CompilePlan} sees it: the questions that the plan asks, and its requests.
 * Methods go by their ids. Any call can be cut short by a redefinition.
 */
interface Jit {
  /** The level of C1's code for a method that C2 could not improve. */
  int TRIVIAL = 1;

  /** That of C1's code that profiles. */
  int PROFILING = 3;

  int OPTIMIZED = Header.TOP_LEVEL;

  /**
   * A method at one moment.
   *
   * @param version changes when its class is redefined
   * @param heat its calls, and if it is called again and again, the turns of its loops too
   * @param isQueued whether either compiler has it, in which case the VM ignores a request. That
   *     lasts until the record of its compile has been read.
   * @param compileId HotSpot's number for its code, or 0
   */
  record Method(
      long id,
      long version,
      long heat,
      boolean isQueued,
      int level,
      int compileId,
      boolean isOfTheJdk) {
    boolean lacksCode() {
      return level != OPTIMIZED && level != TRIVIAL;
    }
  }

  /** All that have code or so much heat. Listing them keeps every class loaded for a while. */
  List<Method> methods(long leastHeat);

  /** False while that would keep dead classes through a collection. */
  boolean mayList();

  /** Null once it is unloaded. */
  @Nullable Method method(long id);

  /**
   * Adds one for each of these methods that has none yet. The one that was being read when a call
   * was cut short keeps an empty one, since a breakpoint in it would do that for good.
   */
  void addOutlines(List<Method> methods, List<Outline> outlines);

  /** Has C2 take its code to be so large, until it has any. False if this JVM cannot. */
  boolean expectSize(long id, int bytes);

  /** Keeps C2 from folding the private statics that a method loads. */
  void steerAhead(long id);

  /** How many compiles wait for C2. */
  int backlog();

  /** Whether the compilers have stopped, so that nothing will leave their queues. */
  boolean isStopped();

  /** How many there have been. The VM fails each compile during which there is one. */
  long redefinitions();

  /** Whether this seeder has an earlier one's profiles. */
  boolean isHeir();

  /** Whether an heir's code for it would be made from the thin profile of a changed method. */
  boolean isTooEarlyFor(long id);

  /** Whether another seeder has published it: one of this cohort, unless any will do. */
  boolean isPublished(long id, boolean anyCodeWillDo);

  /** Whether other seeders are known to compile the same hot methods. */
  boolean hasCompany();

  /** Whether any of them has published it, of whatever cohort. */
  boolean isTaken(long id);

  /** A higher rank, by which each of them takes other methods first. */
  int rankInCompany(int rank);

  /** Which of so many methods to take next, from 0, so that seeders take different ones. */
  int pick(int count);

  /** Asks for code of a level, and tells whether the method may have such. */
  boolean compile(long id, int level);

  /** Has its next compile inline little, as the service has stopped calling it. */
  void spareEffortOn(long id);

  /**
   * Lets a request replace C2's code whose number is at most this, and tells whether the method may
   * have code of that level. The old code stays in use until then, since the method would need more
   * stack in the interpreter than it does under plain {@code java}.
   */
  boolean giveWay(long id, int compileId, int level);
}
