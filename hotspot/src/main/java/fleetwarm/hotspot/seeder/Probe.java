package fleetwarm.hotspot.seeder;

import fleetwarm.claims.Claim;
import fleetwarm.claims.Fact;
import fleetwarm.claims.Verdict;
import fleetwarm.claims.Watch;
import fleetwarm.hotspot.capture.Entry;
import fleetwarm.hotspot.capture.Refusal;
import fleetwarm.hotspot.claims.ConstantValue;
import fleetwarm.hotspot.install.Discards;
import fleetwarm.hotspot.install.Installation;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.record.Compilation;
import fleetwarm.hotspot.record.Steering;
import fleetwarm.hotspot.record.Tap;
import fleetwarm.hotspot.vm.Conformance;
import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.Redefined;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmLoader;
import fleetwarm.hotspot.vm.VmMethod;
import java.io.PrintStream;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Takes a method whose answers are known all the way: C2 compiles it, its record is read and
 * captured, its claims are checked, and the entry is installed and run. That tries the offsets on
 * that way. {@link Conformance} checks all symbols and hooks.
 */
final class Probe {
  private static final int WAIT_MS = 50;

  private Probe() {}

  /** What C2 compiles. It folds, inlines, bets on a class, checks a type, allocates and stores. */
  static class Subject {
    static final int NUMBER = Integer.rotateLeft(0x5EED, 4);
    static final Subject SOLE = new Subject();

    @Nullable Object kept;

    int step(int value) {
      return value * NUMBER;
    }

    static int answer(Subject subject, Object any, int value) {
      SOLE.kept = new int[] {value};
      return subject.step(value) + (any instanceof List ? 1 : 0) + any.getClass().getModifiers();
    }
  }

  /** Our classes come from no file that the JVM knows of. These are named in the probe's entry. */
  static List<String> publicClasses() {
    ClassLoader loader = Objects.requireNonNull(Subject.class.getClassLoader());
    Class<?> first = Objects.requireNonNull(VmLoader.classAt(loader, 0));
    return List.of(Subject.class.getName(), loader.getClass().getName(), first.getName());
  }

  /** Other compiles that end meanwhile are left unread. */
  static void run(Tap tap, Session first, PrintStream log) {
    for (String fault : Conformance.faults()) {
      log.println("fleetwarm: this JDK may share less code, or none: ".concat(fault));
    }
    Patience patience = new Patience(System.nanoTime());
    for (Session session = first; tap.isOpen(); session = session.renewedIfStale()) {
      try {
        tryOnce(tap, session, patience);
        return;
      } catch (Redefined e) {
        require(patience.lasts(System.nanoTime()), "classes are redefined all the time");
      } catch (Refusal e) {
        // An earlier try may have begun this compile, before the redefinition that ended it.
        boolean mayBeOld = e.mended && session != first && patience.lasts(System.nanoTime());
        require(session.vm.isStale() || mayBeOld, "its probe gives no entry: " + e.getMessage());
      } finally {
        session.vm.release();
      }
    }
  }

  private static void tryOnce(Tap tap, Session session, Patience patience) throws Refusal {
    session.capturer.steerAhead();
    int expected = answers();
    VmMethod method = answerIn(session.vm.classOf(Subject.class));
    Discards.discard(method, Integer.MAX_VALUE);
    Steering.putFirst(method);
    Compilation compilation = compile(tap, method, session.vm, patience);
    if (compilation == null) {
      return;
    }
    Entry entry = session.capturer.capture(compilation);
    Discards.discard(method, compilation.id());

    Loaders loaders = session.vm.loaders;
    loaders.prefer(loaders.of(Subject.class));
    World world = new World(session.vm);
    boolean hasNumber = false;
    for (Claim<World> claim : entry.claims().claims()) {
      requireHolds(claim, world);
      hasNumber |=
          claim instanceof ConstantValue
              && claim.describe().contains(".NUMBER")
              && claim.describe().endsWith(" is " + Subject.NUMBER);
    }
    require(hasNumber, "its compiler's record lacks a value that was folded");
    Installation.Outcome outcome = Installation.install(entry.image(), method, world).outcome();
    if (outcome == Installation.Outcome.REDEFINED) {
      throw new Redefined();
    }
    require(
        outcome == Installation.Outcome.INSTALLED, "its probe's code does not go in: " + outcome);
    require(answers() == expected, "its probe's code gives a wrong answer");
  }

  /** The names of our members have a mark at their end, but only in the agent's jar. */
  private static VmMethod answerIn(VmClass subject) {
    int index = 0;
    while (!subject.method(index).name().startsWith("answer")) {
      index++;
    }
    return subject.method(index);
  }

  private static int answers() {
    return 31 * Subject.answer(Subject.SOLE, "", 7) + Subject.answer(Subject.SOLE, List.of(), 9);
  }

  /** Null if the tap closes first. */
  private static @Nullable Compilation compile(Tap tap, VmMethod method, Vm vm, Patience patience) {
    while (tap.isOpen()) {
      Steering.compile(method);
      boolean isToCome = method.hasFlags(Unpublished.METHOD_QUEUED) && !Steering.isStopped();
      require(isToCome || patience.lasts(System.nanoTime()), "C2 does not compile its probe");
      // C2 may be resting for an allocation that waits for this view's classes.
      vm.release();
      boolean hasRecord = tap.await(WAIT_MS);
      method.holder.pin();
      Compilation next = hasRecord ? tap.take(vm) : null;
      if (next != null && next.method().address == method.address) {
        return next;
      }
    }
    return null;
  }

  private static void requireHolds(Claim<World> claim, World world) {
    Watch none =
        new Watch() {
          @Override
          public void on(Fact fact) {}
        };
    boolean holds = claim.check(world, none) == Verdict.HOLDS;
    if (!holds && world.vm.isStale()) {
      throw new Redefined();
    }
    require(holds, "a claim of its probe fails: " + (holds ? "" : claim.describe()));
  }

  private static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new UnsupportedJvm(otherwise);
    }
  }
}
