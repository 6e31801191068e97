package fleetwarm.hotspot.race;

import static org.assertj.core.api.Assertions.assertThat;

import fleetwarm.claims.Claim;
import fleetwarm.claims.Verdict;
import fleetwarm.codec.ByteReader;
import fleetwarm.hotspot.claims.JvmClaims;
import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.install.Installation;
import fleetwarm.hotspot.install.MethodLookout;
import fleetwarm.hotspot.install.MethodState;
import fleetwarm.hotspot.install.Precedence;
import fleetwarm.hotspot.names.Routine;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.Redefined;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.sharing.Draft;
import java.lang.instrument.Instrumentation;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/** Takes the steps of an install one by one, again and again, with an upset after each in turn. */
final class Steps {
  private enum Upset {
    COLLECTION,
    SUBCLASS,
    REDEFINITION,
    UNLOADING
  }

  private final Routine routine = Objects.requireNonNull(Routine.parse(Copy.ROUTINE));
  private final Instrumentation instrumentation;
  private final List<Claim<World>> claims;
  private final Image image;

  Steps(Draft entry, Instrumentation instrumentation) {
    this.instrumentation = instrumentation;
    image = Image.decode(new ByteReader(entry.code().encode()));
    claims =
        entry.parts().stream()
            .flatMap(List::stream)
            .map(bytes -> new JvmClaims().read(new ByteReader(bytes)))
            .toList();
  }

  /** Returns how many trials came as far as an install. */
  int runAll() throws Exception {
    int installs = 0;
    for (Upset upset : Upset.values()) {
      // A pause between two steps lets go of the classes, which matters to those that free them.
      boolean frees = upset == Upset.REDEFINITION || upset == Upset.UNLOADING;
      for (boolean pauses : frees ? List.of(false, true) : List.of(false)) {
        for (int step = 0; step < claims.size() + Trial.OTHER_STEPS; step++) {
          System.out.println(upset + " after step " + step + (pauses ? ", in a pause" : ""));
          installs += new Trial(upset, step, pauses).run() ? 1 : 0;
        }
      }
    }
    installOverOptimizedCode();
    return installs;
  }

  private void installOverOptimizedCode() throws Exception {
    Copy copy = new Copy();
    World world = new World(new Vm(new Loaders()));
    world.vm.loaders.discover().forEach(world.vm.loaders::prefer);
    assertThat(claims).allMatch(claim -> claim.check(world, fact -> {}) == Verdict.HOLDS);
    VmMethod method = Objects.requireNonNull(world.vm.methodWith(copy.methodId()));
    int before = Installation.install(image, method, world).compileId();
    for (Precedence precedence : Precedence.values()) {
      boolean displaces = precedence == Precedence.OVER_C2;
      assertThat(Installation.install(image, method, world, precedence, false).outcome())
          .isEqualTo(displaces ? Installation.Outcome.INSTALLED : Installation.Outcome.TOO_LATE);
      assertThat(MethodState.compileIdOf(method.id()) > before).isEqualTo(displaces);
      copy.check();
    }
    world.vm.release();
    System.gc();
    copy.check();
  }

  private final class Trial {
    static final int OTHER_STEPS = 6;

    private final Upset upset;
    private final boolean pauses;
    private final World world = new World(new Vm(new Loaders()));
    private final MethodLookout lookout = new MethodLookout();
    private int stepsLeft;
    private boolean happened;
    private @Nullable Copy copy = new Copy();
    private final WeakReference<Copy> weak = new WeakReference<>(copy);
    private final long id = Objects.requireNonNull(copy).methodId();

    Trial(Upset upset, int step, boolean pauses) throws Exception {
      this.upset = upset;
      this.pauses = pauses;
      stepsLeft = step;
    }

    boolean run() throws Exception {
      boolean installed;
      try {
        installed = install();
      } catch (Redefined e) {
        installed = false;
      } finally {
        world.vm.release();
      }
      assertThat(happened).isTrue();
      System.gc();
      if (copy == null) {
        assertThat(weak.get()).isNull();
        assertThat(world.vm.methodWith(id)).isNull();
      } else {
        copy.check();
        assertThat(copy.isOptimized()).isEqualTo(upset == Upset.COLLECTION);
      }
      assertThat(lookout.look()).isEqualTo(installed && upset != Upset.COLLECTION ? 1 : 0);
      return installed;
    }

    private boolean install() throws Exception {
      world.vm.loaders.discover().forEach(world.vm.loaders::prefer);
      stepDone(pauses);
      if (!findMethod()) {
        return false;
      }
      stepDone(pauses);
      for (Claim<World> claim : claims) {
        if (claim.check(world, fact -> {}) != Verdict.HOLDS) {
          return false;
        }
        stepDone(pauses);
      }
      VmMethod method = world.vm.methodWith(id);
      if (method == null) {
        return false;
      }
      stepDone(false);
      Callable<Installation.Result> install = () -> Installation.install(image, method, world);
      Installation.Result result =
          stepsLeft-- == 0 ? Stall.during(install, this::happen) : install.call();
      if (result.outcome() != Installation.Outcome.INSTALLED) {
        return false;
      }
      stepDone(false);
      lookout.awaitLoss(id, 0, result.compileId());
      stepDone(pauses);
      return true;
    }

    private boolean findMethod() throws Exception {
      VmClass type = world.classOf(routine.anchor());
      return type != null && Objects.requireNonNull(routine.memberIn(type)).id() == id;
    }

    private void stepDone(boolean pause) throws Exception {
      if (stepsLeft-- == 0) {
        if (pause) {
          world.vm.release();
        }
        happen();
      }
    }

    private boolean happen() throws Exception {
      switch (upset) {
        case COLLECTION -> System.gc();
        case SUBCLASS -> Objects.requireNonNull(copy).loadSubclass();
        case REDEFINITION -> Objects.requireNonNull(copy).redefine(instrumentation);
        case UNLOADING -> {
          copy = null;
          System.gc();
        }
      }
      happened = true;
      return true;
    }
  }
}
