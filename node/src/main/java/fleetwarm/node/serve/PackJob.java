package fleetwarm.node.serve;

import fleetwarm.node.replica.View;
import fleetwarm.node.serve.Edition.Progress;
import fleetwarm.node.store.Holding;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Plans, writes and stores one pack on the press threads, or loads a stored one. Each slice is a
 * task of its own, so a large pack holds up no other.
 */
final class PackJob {
  final Edition edition;

  private final ServingContext context;
  private final Holding build;
  private final View view;
  private final BooleanSupplier isHurried;
  private final Runnable afterSlice;
  private Runnable whenWhole = () -> {};
  private volatile Progress progress = Progress.MORE;

  // Read these only once the progress is no longer MORE.
  private Holding madeOf;
  private long digest;
  private @Nullable PlanSample sample;
  private boolean wasNeedless;
  private long costMs;
  private boolean wasHurried;

  PackJob(
      ServingContext context,
      Holding build,
      View view,
      BooleanSupplier isHurried,
      Runnable afterSlice) {
    this.isHurried = isHurried;
    this.view = view;
    this.context = context;
    this.build = build;
    this.afterSlice = afterSlice;
    edition = new Edition(context, build.id(), view);
    madeOf = build;
  }

  /** Closes the edition unwritten if the plan turns out to be needless. */
  void start(Reports reports, Predicate<PackPlan> isNeedless) {
    Runnable timed = context.begin(Steps.Step.PACK);
    whenWhole =
        () -> {
          timed.run();
          edition.store(build, reports.cohort, digest, costMs, wasHurried);
        };
    begin(
        () -> {
          int places = context.room().budgets.planPlaces();
          PackPlan plan =
              PackPlan.of(context.shelf(), build.id(), reports.ranking(context.shelf()), places);
          digest = plan.digest();
          sample = plan.sample();
          wasNeedless = isNeedless.test(plan);
          if (wasNeedless) {
            edition.close();
          } else {
            PackFolder folder = context.room().spool.packs;
            boolean isKept =
                context.room().isLarge(build) && folder.takes(build.id(), reports.cohort);
            edition.beginPack(plan, view, isKept ? folder.draft() : null);
          }
        });
  }

  /** Closes the edition if the pack turns out to be of no use. */
  void load(StoredPack pack) {
    begin(
        () -> {
          PackLabel label = edition.beginWith(pack, view);
          if (label != null) {
            madeOf = label.build();
            digest = label.digest();
            costMs = label.costMs();
            wasHurried = label.wasHurried();
          }
        });
  }

  /** Goes on after it was stuck. */
  void resume() {
    progress = Progress.MORE;
    context.room().presses.goOn(() -> writeSlice(() -> {}), context.presses());
  }

  private void begin(Runnable first) {
    context.room().presses.begin(() -> writeSlice(first), context.presses());
  }

  private void writeSlice(Runnable first) {
    long startMs = context.nowMs();
    if (!edition.isClosed()) {
      first.run();
    }
    boolean hurries = isHurried.getAsBoolean();
    wasHurried |= hurries;
    Progress made = edition.advance(/* isPack= */ true, hurries);
    costMs += context.nowMs() - startMs;
    if (made == Progress.DONE) {
      whenWhole.run();
    }
    if (made == Progress.MORE) {
      resume();
    } else {
      progress = made;
    }
    afterSlice.run();
  }

  Progress progress() {
    return progress;
  }

  /** At most. Any thread may ask. */
  long unwrittenBytes() {
    return Math.max(0, build.bytes() - edition.bytes());
  }

  /** The build as it was when the pack was planned. */
  Holding madeOf() {
    return madeOf;
  }

  long digest() {
    return digest;
  }

  /** Null for a stored pack. */
  @Nullable PlanSample sample() {
    return sample;
  }

  boolean wasNeedless() {
    return wasNeedless;
  }

  /** Whether some of it is uncompressed. */
  boolean wasHurried() {
    return wasHurried;
  }

  long costMs() {
    return costMs;
  }
}
