package fleetwarm.sharing;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.Ints;
import fleetwarm.codec.Memory;
import java.util.Arrays;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Every routine that has been heard of, by number: a few words of what must outlast its slot, and
 * the slot while it is wanted.
 */
final class Routines<W> {
  private static final int TOLERATED_BREAKS = 2;

  // A routine's words.
  private static final int LOT = 0;
  private static final int FLAGS = 1;
  private static final int GRADES_ABOVE_FULL = 2;
  private static final int BREAKS = 3;
  private static final int BEST_GRADE_PLUS_ONE = 4;
  private static final int DROPPED_GRADE_PLUS_ONE = 5;
  private static final int WORDS = 6;

  // Its flags.
  private static final int RESTING = 1;
  private static final int LACKS_VARIANTS = 2;
  private static final int PAST_EARLY = 4;

  final Names names;
  private final Ints words;
  private final Random random;
  private @Nullable Slot<?>[] slots = new Slot<?>[0];

  Routines(Memory memory, Random random) {
    this.names = new Names(memory);
    this.words = memory.newInts();
    this.random = random;
  }

  int count() {
    return names.size();
  }

  /** Numbers a name that has no number. */
  int add(ByteReader name) {
    set(count(), LOT, random.nextInt(Crowd.LOTS));
    return names.add(name);
  }

  @SuppressWarnings("unchecked")
  @Nullable Slot<W> slot(int routine) {
    return routine < slots.length ? (Slot<W>) slots[routine] : null;
  }

  void setSlot(int routine, @Nullable Slot<W> slot) {
    if (routine >= slots.length) {
      slots = Arrays.copyOf(slots, count() + count() / 4);
    }
    slots[routine] = slot;
  }

  /** Decides this instance's turn in the {@link Crowd}. */
  int lot(int routine) {
    return get(routine, LOT);
  }

  boolean isResting(int routine) {
    return has(routine, RESTING);
  }

  void setResting(int routine, boolean resting) {
    flag(routine, RESTING, resting);
  }

  /** Whether the cache may have variants that are not here, and has not been asked for them. */
  boolean lacksVariants(int routine) {
    return has(routine, LACKS_VARIANTS);
  }

  void setLacksVariants(int routine, boolean lacks) {
    flag(routine, LACKS_VARIANTS, lacks);
  }

  /** Whether it takes no more {@link Grade#EARLY} code. */
  boolean isPastEarly(int routine) {
    return has(routine, PAST_EARLY);
  }

  void passEarly(int routine) {
    flag(routine, PAST_EARLY, true);
  }

  /** The grade of code that is compiled here from a full profile. */
  int nextGrade(int routine) {
    return Grade.FULL + get(routine, GRADES_ABOVE_FULL);
  }

  /** Has code that is compiled here from now on rank above a grade. */
  void outgrade(int routine, int lower) {
    raise(routine, GRADES_ABOVE_FULL, Math.min(lower + 1, Grade.HIGHEST) - Grade.FULL);
  }

  /** Notes that a claim of the installed code broke. */
  void countBreak(int routine) {
    int breaks = get(routine, BREAKS) + 1;
    set(routine, BREAKS, breaks);
    if (breaks == TOLERATED_BREAKS) {
      outgrade(routine, nextGrade(routine));
    }
  }

  boolean isUnsteady(int routine) {
    return get(routine, BREAKS) >= TOLERATED_BREAKS;
  }

  /** The highest that has arrived or was published, or {@link Grade#NONE}. */
  int bestGrade(int routine) {
    return get(routine, BEST_GRADE_PLUS_ONE) - 1;
  }

  void published(int routine, int grade) {
    raise(routine, BEST_GRADE_PLUS_ONE, grade + 1);
  }

  void arrived(int routine, int grade) {
    raise(routine, BEST_GRADE_PLUS_ONE, grade + 1);
    if (grade >= droppedGrade(routine)) {
      set(routine, DROPPED_GRADE_PLUS_ONE, 0);
    }
  }

  /** The highest that was dropped and has not been made up for, or {@link Grade#NONE}. */
  int droppedGrade(int routine) {
    return get(routine, DROPPED_GRADE_PLUS_ONE) - 1;
  }

  /** Notes that the cache has an entry which is not here. */
  void dropped(int routine, int grade) {
    raise(routine, DROPPED_GRADE_PLUS_ONE, grade + 1);
    setLacksVariants(routine, true);
  }

  private boolean has(int routine, int flag) {
    return (get(routine, FLAGS) & flag) != 0;
  }

  private void flag(int routine, int flag, boolean on) {
    int flags = get(routine, FLAGS);
    set(routine, FLAGS, on ? flags | flag : flags & ~flag);
  }

  private void raise(int routine, int word, int least) {
    set(routine, word, Math.max(get(routine, word), least));
  }

  private int get(int routine, int word) {
    return words.get(WORDS * routine + word);
  }

  private void set(int routine, int word, int value) {
    words.set(WORDS * routine + word, value);
  }
}
