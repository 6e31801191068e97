package fleetwarm.hotspot.heritage;

import fleetwarm.hotspot.capture.Capturer;
import fleetwarm.hotspot.install.MethodState;
import fleetwarm.hotspot.record.VmProfile;
import fleetwarm.hotspot.vm.LongMap;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmField;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Brings each method of a {@link Heritage} to where C2 can use its profile: to be <em>ready</em>.
 */
final class ProfileMatcher {
  /** A method that has had this part of its former calls waits no longer for a rare path. */
  private static final int PATIENCE = 8;

  /** One that is profiled anew needs as many, and these too unless it hardly ran. */
  private static final int CALLS_ANEW = 2_000;

  final Heritage heritage;

  /** Of methods whose profiles were taken, and of those whose bytecode has changed. */
  int inherited;

  int changed;

  /** The calls and turns that it has added to methods that are not the boot loader's. */
  long addedWork;

  private final boolean takesCounts;
  private final long[] ids;
  private final ContextGraft contexts;
  private final LongMap<Integer> numbers = new LongMap<>();
  private final BitSet ready = new BitSet();
  private final BitSet ripe = new BitSet();
  private final BitSet anew = new BitSet();
  private final BitSet busyAnew = new BitSet();
  private final BitSet grafted = new BitSet();

  /** Unless it {@code takesCounts}, every method is profiled anew, for the whole wait. */
  ProfileMatcher(Heritage heritage, boolean takesCounts) {
    this.heritage = heritage;
    this.takesCounts = takesCounts;
    ids = new long[heritage.methods()];
    contexts = new ContextGraft(takesCounts ? heritage.contexts() : List.of());
  }

  /**
   * Gives the number of the next hot method, from this one on, that has now become <em>ripe</em>:
   * it is ready with all that it had inlined, or has waited long enough. Gives -1 if there is none.
   */
  int nextRipe(int from, Vm vm, boolean isOver) {
    for (int i = ripe.nextClearBit(from); i < heritage.hot; i = ripe.nextClearBit(i + 1)) {
      if (ready.get(i) && ripen(i, vm, isOver)) {
        ripe.set(i);
        return i;
      }
    }
    return -1;
  }

  int ripeMethods() {
    return ripe.cardinality();
  }

  /** With {@code isOver}, an unchanged method is ready if it has run at all. */
  void look(Vm vm, Capturer capturer, boolean isOver) {
    Namesakes classes = new Namesakes(heritage, vm);
    if (takesCounts) {
      hideStatics(classes, capturer);
    }
    for (int i = ready.nextClearBit(0); i < ids.length; i = ready.nextClearBit(i + 1)) {
      examine(i, classes, vm, isOver);
    }
    contexts.look(this, classes, vm);
  }

  /** Whether code for it would be made from the thin profile of a new or changed method. */
  boolean isTooEarlyFor(VmMethod method) {
    Integer number = numbers.get(method.address);
    if (number == null) {
      // New code is reached through changed methods that had many calls.
      busyAnew.andNot(ready);
      return !Marks.has(method, Marks.COLD) && !busyAnew.isEmpty();
    }
    return number < heritage.hot ? !ripe.get(number) : isLearning(number);
  }

  /** C2's code counts no calls, so a changed method that is in it might never have had enough. */
  void learnsNoMore(VmMethod method) {
    Integer number = numbers.get(method.address);
    if (number != null) {
      busyAnew.clear(number);
    }
  }

  /** The id of a method that has run, and 0 for one that has not or that this release lacks. */
  long idOf(int number) {
    return ids[number];
  }

  private boolean ripen(int number, Vm vm, boolean isOver) {
    int[] inlined = heritage.inlined(number);
    if (!areReady(inlined, isOver)) {
      if (!isOverdue(number, vm)) {
        return false;
      }
      Namesakes classes = new Namesakes(heritage, vm);
      for (int callee : inlined) {
        if (!ready.get(callee)) {
          examine(callee, classes, vm, /* isOver= */ true);
        }
      }
    }
    VmMethod method = method(number, vm);
    for (int i = 0; method != null && i < inlined.length; i++) {
      VmMethod callee = method(inlined[i], vm);
      if (callee != null) {
        Precedents.add(method, callee);
      }
    }
    return true;
  }

  private boolean areReady(int[] methods, boolean isOver) {
    for (int method : methods) {
      if (isOver ? isLearning(method) : !ready.get(method)) {
        return false;
      }
    }
    return true;
  }

  /** Whether it has changed, and is being profiled. */
  private boolean isLearning(int method) {
    return anew.get(method) && !ready.get(method);
  }

  private @Nullable VmMethod method(int number, Vm vm) {
    return ids[number] == 0 ? null : vm.methodWith(ids[number]);
  }

  /** Null also if its bytecode has changed. */
  @Nullable VmMethod unchanged(int number, Vm vm) {
    return anew.get(number) ? null : method(number, vm);
  }

  /** Tells whether a ready method has had twice the calls after which it would wait no more. */
  private boolean isOverdue(int number, Vm vm) {
    VmMethod method = method(number, vm);
    int former = heritage.profile(number).calls();
    return method == null
        || MethodState.callsOf(method) - (grafted.get(number) ? former : 0)
            >= 2L * callsAnew(former);
  }

  /** C2 would fold each once more, and a third of its time would go into compiling again. */
  private void hideStatics(Namesakes classes, Capturer capturer) {
    for (int i = heritage.hidden.size() - 1; i >= 0; i--) {
      VmClass holder = classes.withMembers(heritage.hidden.get(i).holder());
      VmField field = holder == null ? null : holder.field(heritage.hidden.remove(i).name());
      if (field != null && field.isStatic()) {
        capturer.steerAhead(field);
      }
    }
  }

  private void examine(int number, Namesakes classes, Vm vm, boolean isOver) {
    VmClass holder = classes.withMembers(heritage.holder(number));
    if (holder == null) {
      return;
    }
    MethodProfile old = heritage.profile(number);
    VmMethod method = ids[number] != 0 ? method(number, vm) : classes.method(holder, old.key());
    VmProfile profile = method == null ? null : VmProfile.of(method);
    if (method == null || profile == null) {
      ready.set(number, method == null);
      return;
    }
    if (ids[number] == 0) {
      if (method.bytecode().meaning() != old.meaning()) {
        anew.set(number);
        busyAnew.set(number, old.calls() >= CALLS_ANEW);
        changed++;
      }
      ids[number] = method.id();
      if (number < heritage.hot || anew.get(number)) {
        numbers.put(method.address, number);
      } else {
        Marks.set(profile, Marks.COLD, Marks.COLD);
      }
      Marks.set(profile, Marks.CODE_BYTES, old.codeBytes());
    }
    long calls = MethodState.callsOf(method);
    if (!takesCounts || anew.get(number)) {
      ready.set(number, takesCounts ? calls >= callsAnew(old.calls()) : isOver);
      return;
    }
    Graft graft = new Graft(old, method, profile, classes);
    if (isOver || calls >= callsAnew(old.calls()) || graft.isRipe()) {
      ready.set(number);
      grafted.set(number);
      graft.apply();
      Marks.set(profile, Marks.GRAFTED, Marks.GRAFTED);
      inherited++;
      boolean isOfTheJdk = holder.mirror().getClassLoader() == null;
      addedWork += isOfTheJdk ? 0 : (long) old.calls() + old.turns();
    }
  }

  private static int callsAnew(int former) {
    return Math.max(former / PATIENCE, former < CALLS_ANEW / 2 ? former / 2 : CALLS_ANEW);
  }
}
