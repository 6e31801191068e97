package fleetwarm.node.serve;

import fleetwarm.node.replica.View;
import fleetwarm.node.serve.Edition.Progress;
import fleetwarm.node.store.BuildId;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;

/**
 * Plans and writes one pack on the press threads. Each slice is a task of its own, so a large pack
 * holds up no other.
 */
final class Printing {
  final Edition edition;

  private final Workshop shop;
  private final BuildId build;
  private final View view;
  private final BooleanSupplier isHurried;
  private final Runnable afterSlice;
  private final Runnable whenBuilt;
  private volatile Progress progress = Progress.MORE;

  // Read these only once the progress is no longer MORE.
  private long digest;
  private long costMs;
  private boolean wasHurried;

  Printing(
      Workshop shop, BuildId build, View view, BooleanSupplier isHurried, Runnable afterSlice) {
    this.isHurried = isHurried;
    this.view = view;
    this.shop = shop;
    this.build = build;
    this.afterSlice = afterSlice;
    edition = new Edition(shop, build, view);
    whenBuilt = shop.begin(Steps.Step.PACK);
  }

  /** Closes the edition unwritten if the plan turns out to have the digest {@code served}. */
  void start(Reports reports, OptionalLong served) {
    later(
        () -> {
          int places = shop.room().budgets.planPlaces();
          PackPlan plan = PackPlan.of(shop.shelf(), build, reports.ranking(), places);
          digest = plan.digest();
          if (served.equals(OptionalLong.of(digest))) {
            edition.close();
          } else {
            edition.beginPack(plan, view);
          }
        });
  }

  /** Goes on after it was stuck. */
  void resume() {
    progress = Progress.MORE;
    later(() -> {});
  }

  private void later(Runnable first) {
    shop.presses()
        .execute(
            () -> {
              long startMs = shop.nowMs();
              if (!edition.isClosed()) {
                first.run();
              }
              boolean hurries = isHurried.getAsBoolean();
              wasHurried |= hurries;
              Progress made = edition.advance(/* isPack= */ true, hurries);
              costMs += shop.nowMs() - startMs;
              if (made == Progress.DONE) {
                whenBuilt.run();
              }
              if (made == Progress.MORE) {
                resume();
              } else {
                progress = made;
              }
              afterSlice.run();
            });
  }

  Progress progress() {
    return progress;
  }

  long digest() {
    return digest;
  }

  /** Whether some of it is uncompressed. */
  boolean wasHurried() {
    return wasHurried;
  }

  long costMs() {
    return costMs;
  }
}
