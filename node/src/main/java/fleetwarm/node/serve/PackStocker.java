package fleetwarm.node.serve;

import fleetwarm.codec.MalformedException;
import fleetwarm.node.replica.View;
import fleetwarm.node.serve.Edition.Progress;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Holding;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives every large build a stored pack before an instance asks this node for it, the last used
 * build first. It makes one pack at a time, and gives way to feeds. One thread calls it.
 */
final class PackStocker {
  /** A build that has gained nothing for so long gets its pack. An idle stocker waits as long. */
  static final long QUIET_MS = 10_000;

  /** After a try that stored nothing. */
  private static final long RETRY_MS = 60_000;

  /** A pack that is only a little out of date is planned anew so often at most. */
  static final long REPLAN_MS = 3_600_000;

  private final ServingContext context;
  private final PackFolder folder;
  private final Usage usage;
  private final Revocations revocations;
  private final TallyCache tallies;
  private final Runnable permitHolder = this::afterSlice;
  private final Map<BuildId, Long> triedAtMs = new HashMap<>();
  private volatile @Nullable PackJob running;
  private long idleUntilMs = Long.MIN_VALUE;

  // The log ended here so long ago, and it had reached quietEnd one look earlier.
  private long lookedAtMs;
  private long lookedEnd;
  private long quietEnd;

  PackStocker(ServingContext context, Usage usage, Revocations revocations, TallyCache tallies) {
    this.context = context;
    this.usage = usage;
    this.revocations = revocations;
    this.tallies = tallies;
    folder = context.room().spool.packs;
    lookedAtMs = context.nowMs();
  }

  /** Call every second. The view is null while the node is not ready. */
  void tend(@Nullable View view) {
    folder.trim(context::isRetired);
    PackJob now = running;
    if (now != null) {
      if (now.progress() == Progress.MORE && !context.room().isCongested(context.nowMs())) {
        return;
      }
      end(now);
    }
    if (view != null && context.nowMs() - lookedAtMs >= QUIET_MS) {
      lookedAtMs = context.nowMs();
      quietEnd = lookedEnd;
      lookedEnd = view.end();
    }
    if (view != null && quietEnd > 0 && context.nowMs() >= idleUntilMs) {
      triedAtMs.values().removeIf(atMs -> context.nowMs() - atMs >= RETRY_MS);
      readLabels(view);
      beginNext(view);
    }
  }

  private void afterSlice() {
    PackJob now = running;
    if (now != null && now.progress() != Progress.MORE) {
      context.room().permits.giveBack(permitHolder);
    }
  }

  private void end(PackJob job) {
    running = null;
    job.edition.close();
    context.room().permits.giveBack(permitHolder);
    if (job.edition.isStored()) {
      triedAtMs.remove(job.edition.build);
    }
  }

  /** Reads the labels of the packs that an earlier process has left, and drops the unfit. */
  private void readLabels(View view) {
    Spool spool = context.room().spool;
    for (StoredPack pack : folder.all()) {
      if (pack.label == null && spool.surplusFiles() < 0) {
        try {
          FileChannel file = spool.open(pack.path);
          try {
            PackLabel label = PackFooter.read(file, spool).label();
            pack.label = label;
            if (!label.fits(view, context.sealer())) {
              folder.remove(pack);
            }
          } finally {
            spool.discard(file, 0);
          }
        } catch (IOException | MalformedException unusable) {
          folder.remove(pack);
        }
      }
    }
  }

  private void beginNext(View view) {
    List<Holding> builds =
        usage.lastUsedFirst(
            context.shelf().builds().stream()
                .filter(build -> context.room().isLarge(build) && build.lastSequence() <= quietEnd)
                .filter(build -> !triedAtMs.containsKey(build.id()))
                .toList());
    if (!beginAny(builds, view, /* isUrgent= */ true)) {
      idleUntilMs = context.nowMs() + QUIET_MS;
      var unused = beginAny(builds, view, /* isUrgent= */ false);
    }
  }

  /** Returns whether some pack was due, even if it must wait. */
  private boolean beginAny(List<Holding> builds, View view, boolean isUrgent) {
    long roomBytes = folder.roomBytes();
    for (Holding build : builds) {
      // With room to spare it displaces no pack, which would then be due in its turn.
      if (2 * build.bytes() <= roomBytes && !revocations.has(build.id().fingerprint())) {
        for (String cohort : cohortsOf(build)) {
          List<StoredPack> packs = folder.of(build.id(), cohort);
          StoredPack last = packs.isEmpty() ? null : packs.get(packs.size() - 1);
          if (last == null ? folder.takes(build.id(), cohort) : isDue(last, build, isUrgent)) {
            begin(build, cohort, view, last);
            return true;
          }
        }
      }
    }
    return false;
  }

  /** Urgent is a pack that is uncompressed, or that lacks more than a slice of its build. */
  private boolean isDue(StoredPack pack, Holding build, boolean isUrgent) {
    PackLabel label = pack.label;
    if (label == null || label.wasHurried()) {
      return label != null;
    }
    long gainedBytes = build.bytes() - label.build().bytes();
    return isUrgent
        ? gainedBytes > context.room().budgets.sliceBytes()
        : (gainedBytes > 0 || pack.hasNewReports)
            && context.nowMs() - pack.plannedAtMs >= REPLAN_MS;
  }

  private void begin(Holding build, String cohort, View view, @Nullable StoredPack last) {
    PackJob job = new PackJob(context, build, view, () -> false, this::afterSlice);
    if (!context.room().hasRoomForUnasked(build, context.nowMs())
        || !context.room().permits.take(permitHolder, job::unwrittenBytes)) {
      return;
    }
    triedAtMs.put(build.id(), context.nowMs());
    Predicate<PackPlan> isSame = plan -> false;
    if (last != null) {
      last.hasNewReports = false;
      last.plannedAtMs = context.nowMs();
      PackLabel label = last.label;
      if (label != null && !label.wasHurried() && label.build().equals(build)) {
        isSame = plan -> plan.digest() == label.digest();
      }
    }
    running = job;
    job.start(new Reports(tallies, build.id(), cohort, context.nowMs()), isSame);
  }

  /** Those that have used the build here. A node that has only pulled it goes by who published. */
  private Set<String> cohortsOf(Holding build) {
    Set<String> cohorts = new LinkedHashSet<>(usage.cohorts(build));
    for (StoredPack pack : folder.of(build.id())) {
      PackLabel label = pack.label;
      if (label != null) {
        cohorts.add(label.cohort());
      }
    }
    if (cohorts.isEmpty()) {
      Map<String, Integer> entries = new HashMap<>();
      context
          .shelf()
          .forEachRoutine(
              build.id(), routine -> entries.merge(routine.get(0).cohort(), 1, Integer::sum));
      entries.entrySet().stream()
          .max(Map.Entry.comparingByValue())
          .ifPresent(most -> cohorts.add(most.getKey()));
    }
    return cohorts;
  }
}
