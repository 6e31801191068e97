package fleetwarm.node.serve;

import fleetwarm.node.replica.Need;
import fleetwarm.node.replica.View;
import fleetwarm.node.serve.Edition.Progress;
import fleetwarm.node.store.Holding;
import fleetwarm.protocol.Answer.Reason;
import fleetwarm.protocol.Answer.Refused;
import fleetwarm.protocol.Variants;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One turn of a channel: it finds each poll its edition, writes one slice of that at most, and
 * answers whom it can. A pack goes out as it grows, hottest first. A poll of the feed gets all or
 * nothing, since its answer passes for complete.
 */
final class Turn {
  private static final Refused NO_ROOM =
      new Refused(Reason.FULL, "the node's disk has no room for packs; retire a build");
  static final Refused ABANDONED = new Refused(Reason.BUSY, "the client has hung up");
  private static final Refused LAGGED =
      new Refused(Reason.NOT_READY, "the node has lagged, and cannot tell which entries are new");

  /**
   * What a node has pulled lately may be old, and is then in the pack that a side feed is beside.
   */
  private static final long LAG_BYTES = 2 << 20;

  /** Sending to so few costs less than compressing for them. */
  private static final int FEW_FOLLOWERS = 32;

  private final ServingContext context;
  private final Editions editions;
  private final PackScheduler scheduler;
  private final Holding build;
  private final View view;
  private final Poll.Crowd crowd;
  private final Map<Edition, Progress> written = new HashMap<>();
  private final List<Poll> idle = new ArrayList<>();
  private boolean hasMore;
  private long writtenBytes;

  /** The build must have been read after the view was taken. */
  Turn(
      ServingContext context,
      Editions editions,
      PackScheduler scheduler,
      Holding build,
      View view,
      Poll.Crowd crowd) {
    this.context = context;
    this.editions = editions;
    this.scheduler = scheduler;
    this.build = build;
    this.view = view;
    this.crowd = crowd;
  }

  /** Returns whether the poll has been answered. It must get the log up to {@code needed}. */
  boolean serve(Poll poll, long needed) {
    if (poll.reply().isAbandoned()) {
      poll.reply().answer(ABANDONED);
      return true;
    }
    return poll.isBoot() ? boot(poll, needed) : feed(poll, needed);
  }

  private boolean boot(Poll poll, long needed) {
    Edition begun = poll.had().isEmpty() ? editions.begun(poll.chain()) : restOfAPack(poll.had());
    Edition pack = begun != null ? begun : pack();
    if (pack == null) {
      return false;
    }
    Progress progress = write(pack);
    Edition.State state = pack.state();
    boolean isStale = state.isWhole() && state.covered() < Math.min(needed, build.lastSequence());
    if (isStale && progress != Progress.STUCK) {
      hasMore = true;
      return false;
    }
    // A reader from another node may only be ahead of the job here.
    boolean mayBeAhead = begun == null && poll.chain() != 0 && scheduler.progressOf(pack) != null;
    int limit = context.room().budgets.answerSegments();
    return (!mayBeAhead && (isStale ? poll.partial() : poll).send(pack, state, limit, crowd))
        || refuseIfStuck(poll, progress);
  }

  private @Nullable Edition restOfAPack(Variants had) {
    Edition rest = editions.without(had, edition -> edition.hasPack);
    return rest != null ? rest : scheduler.startWithout(had, build, view);
  }

  private @Nullable Edition restOfAFeed(Variants had, Need need) {
    Edition rest = editions.without(had, edition -> !edition.hasPack && edition.meets(need));
    return rest != null
        ? rest
        : editions.addSide(new Edition(context, build.id(), need).without(had));
  }

  private boolean feed(Poll poll, long needed) {
    Need need = view.needOf(poll.bookmark(), build.id());
    long reached = need.after();
    boolean isDue = context.nowMs() >= poll.deadlineMs();
    Edition edition = editions.continuing(poll.chain(), need);
    if (edition == null && reached >= build.lastSequence()) {
      if (isDue) {
        poll.sendNothing(view.position(), crowd);
      } else {
        idle.add(poll);
      }
      return isDue;
    }
    if (edition == null
        && poll.isBesideAPack()
        && view.pulledBytes(build.id(), reached) > LAG_BYTES) {
      poll.reply().answer(LAGGED);
      return true;
    }
    if (edition == null && !poll.had().isEmpty()) {
      edition = restOfAFeed(poll.had(), need);
    } else if (edition == null) {
      Edition pack = editions.current();
      boolean startsOver = (poll.chain() == 0 || reached == 0) && !poll.isBesideAPack();
      boolean packWillDo = startsOver && need.gaps().isEmpty() && pack != null && pack.meets(need);
      edition =
          packWillDo
              ? pack
              : poll.isBesideAPack() ? editions.beside(need) : editions.meeting(need, view);
    }
    if (edition == null) {
      return false;
    }
    Progress progress = write(edition);
    Edition.State state = edition.state();
    if (!state.isWhole() || state.covered() < needed) {
      return refuseIfStuck(poll, progress);
    }
    if (isDue || edition.read(poll.chain(), state) < state.segments()) {
      return poll.send(edition, state, Integer.MAX_VALUE, crowd);
    }
    if (progress == Progress.DONE) {
      idle.add(poll);
    }
    return refuseIfStuck(poll, progress);
  }

  /** The polls that are held only because the view has nothing for them. */
  List<Poll> idle() {
    return idle;
  }

  long writtenBytes() {
    return writtenBytes;
  }

  private @Nullable Edition pack() {
    if (editions.current() == null) {
      scheduler.start(build, view);
    } else {
      scheduler.renewIfOutgrown(build, view);
    }
    return editions.current();
  }

  private boolean refuseIfStuck(Poll poll, Progress progress) {
    if (progress != Progress.STUCK || context.hasRoom(build.id(), /* forPack= */ true)) {
      return false; // With room it lacked only a file, which a later turn will find.
    }
    if (!context.room().spool.hasRoom(Spool.Use.SMALL_PACK)) {
      context.room().spool.noteTurnedAway();
    }
    poll.reply().answer(NO_ROOM);
    return true;
  }

  private Progress write(Edition edition) {
    Progress ofItsJob = scheduler.progressOf(edition);
    if (ofItsJob != null) {
      return ofItsJob;
    }
    boolean isHurried = crowd.all() <= FEW_FOLLOWERS && context.room().isCongested(context.nowMs());
    long before = edition.bytes();
    Progress progress =
        written.computeIfAbsent(edition, first -> edition.extendTo(view, isHurried));
    writtenBytes += edition.bytes() - before;
    hasMore |= progress == Progress.MORE;
    return progress;
  }

  /**
   * Goes on with editions whose readers have given up waiting, since they will be back. Returns
   * whether another turn should follow at once.
   */
  boolean finish() {
    for (Edition edition : editions.all()) {
      if (!edition.state().isWhole()) {
        write(edition);
      }
    }
    return hasMore;
  }
}
