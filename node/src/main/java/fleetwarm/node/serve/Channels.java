package fleetwarm.node.serve;

import static fleetwarm.node.serve.Channel.UNVOUCHED;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import fleetwarm.node.replica.Bookmark;
import fleetwarm.node.replica.FeedLag;
import fleetwarm.node.replica.View;
import fleetwarm.node.store.BuildId;
import fleetwarm.protocol.Answer.Refused;
import fleetwarm.protocol.Cursor;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Onlooker;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes polls to their channels, and bounds the memory and files of all channels together. All
 * polls of one beat share one check that this node is complete.
 *
 * <p>A channel that is closed for room gives its idle polls to a new one, which is {@linkplain
 * Channel#isBare bare}. Those stay, as the limit on connections bounds them.
 */
final class Channels {
  static final long BEAT_MS = 100;

  /** A node that takes longer to hear from a majority lets its followers look for a better one. */
  private static final long PROMPT_MS = 300;

  private static final int MAX_CHANNELS = 256;
  private static final long IDLE_MS = 3_600_000;

  /** A pack that was wanted this recently stays, even on a full disk. */
  private static final long WANTED_MS = 10_000;

  private record Key(BuildId build, String cohort) {}

  /** A channel as it was at one instant, since a sort needs values that stand still. */
  private record Stock(Channel channel, long heapBytes, long awaitedAtMs, long usedAtMs) {}

  final TallyCache tallies;
  final FeedLag lag;

  private final ServingContext context;
  private final Lobby lobby = new Lobby();
  private final Express express;
  private final Rhythm rhythm;
  private final Map<Key, Channel> channels = new ConcurrentHashMap<>();
  private final Queue<Poll> arrivals = new ConcurrentLinkedQueue<>();
  private final History history = new History();
  private volatile @Nullable View latest;
  private long choresDueMs;

  Channels(ServingContext context) {
    this.context = context;
    tallies = new TallyCache(context);
    lag = new FeedLag(context::nowMs);
    express = new Express(context, lag, lobby, this::deliverAtOnce);
    rhythm = new Rhythm(context.nowMs());
    choresDueMs = context.nowMs() - BEAT_MS / 2;
  }

  Channel of(Hash fingerprint, String asked) {
    String cohort = Onlooker.unmark(asked);
    Channel channel =
        channels.computeIfAbsent(
            new Key(context.shelf().build(fingerprint).id(), cohort),
            key -> new Channel(context, key.build(), cohort, tallies, lag, rhythm, this::follow));
    channel.usedAtMs = context.nowMs();
    return channel;
  }

  private Channel of(Poll poll) {
    return of(poll.follow().fingerprint(), poll.follow().cohort());
  }

  /** Null if the node has only just started. */
  @Nullable Bookmark bookmarkOf(Cursor cursor) {
    return cursor.looksBack()
        ? history.at(context.nowMs() - cursor.lookBackMs())
        : Bookmark.decode(cursor.position());
  }

  /**
   * A poll that names no wait is of a follower that has just moved, or has no place. To keep it for
   * a beat would have the first call further nodes, and the second keep others out.
   */
  void follow(Poll poll) {
    if (poll.isBoot()) {
      of(poll).expect(poll);
      express.add(poll);
    } else if (poll.follow().waitMs() == 0 && !poll.isBesideAPack()) {
      express.add(poll);
    } else {
      arrivals.add(rhythm.aligned(poll));
    }
  }

  private void deliverAtOnce(View view, List<Poll> polls) {
    polls.stream()
        .filter(Poll::isBoot)
        .forEach(poll -> boot(view, view.isComplete() ? poll : poll.partial()));
    deliverApart(view, polls.stream().filter(poll -> !poll.isBoot()).toList());
  }

  private void boot(View view, Poll poll) {
    Channel channel = of(poll);
    if (!channel.boot(poll, view)) {
      channel.submit(view, List.of(poll), UNVOUCHED);
    }
  }

  /** Call every {@link #BEAT_MS}, from one thread. */
  void beat(Runnable onHeartbeat) {
    trim();
    Lobby.Party polls = lobby.new Party();
    for (Poll poll = arrivals.poll(); poll != null; poll = arrivals.poll()) {
      polls.add(poll);
    }
    long askedAtMs = context.nowMs();
    if (askedAtMs >= choresDueMs) {
      choresDueMs = Rhythm.nextDueMs(choresDueMs + BEAT_MS / 2, askedAtMs);
      rhythm.noteFollowers(followers());
      lobby.dropAbandoned();
      onHeartbeat.run();
    }
    if (polls.isEmpty() && channels.values().stream().noneMatch(c -> c.owesAHeartbeat(askedAtMs))) {
      context.replica().view(view -> deliver(view, List.of(), UNVOUCHED));
      return;
    }
    Runnable asking = context.begin(Steps.Step.MAJORITY);
    context
        .replica()
        .promptView(
            view -> {
              asking.run();
              if (view.isComplete()) {
                lag.noteWaitForPeers(askedAtMs);
                boolean isPrompt = context.nowMs() - askedAtMs <= PROMPT_MS;
                List<Poll> served =
                    Laggards.holdBack(polls.leave(), view, context, lag, lobby, this::deliverApart);
                deliver(view, served, isPrompt ? askedAtMs : UNVOUCHED);
              } else {
                // Any answer to a poll passes for complete.
                refuse(polls, View.UNSURE);
              }
            },
            refusal -> refuse(polls, refusal));
  }

  private void refuse(Lobby.Party polls, Refused refusal) {
    polls.refuse(refusal);
    context.replica().view(view -> deliver(view, List.of(), UNVOUCHED));
  }

  private void deliver(View view, List<Poll> polls, long askedAtMs) {
    latest = view;
    history.note(view, context.nowMs());
    Map<Channel, List<Poll>> byChannel = byChannel(polls);
    BiConsumer<Channel, List<Poll>> submit =
        (channel, its) ->
            channel.submit(
                view, its, view.lags(channel.build.fingerprint()) ? UNVOUCHED : askedAtMs);
    byChannel.forEach(submit);
    for (Channel channel : channels.values()) {
      if (!byChannel.containsKey(channel)) {
        submit.accept(channel, List.of());
      }
    }
  }

  private Map<Channel, List<Poll>> byChannel(List<Poll> polls) {
    return polls.stream().collect(groupingBy(this::of, LinkedHashMap::new, toList()));
  }

  /** The view speaks only for the builds of these polls. */
  private void deliverApart(View view, List<Poll> polls) {
    if (view.isComplete()) {
      history.note(view, context.nowMs());
      byChannel(polls).forEach((channel, its) -> channel.submit(view, its, UNVOUCHED));
    } else {
      polls.forEach(poll -> poll.reply().answer(View.UNSURE));
    }
  }

  private void trim() {
    List<Stock> stocks = new ArrayList<>();
    long longAgoMs = context.nowMs() - WANTED_MS;
    for (Channel each : channels.values()) {
      if (context.isRetired(each.build) || context.nowMs() - each.usedAtMs > IDLE_MS) {
        close(each);
      } else if (!each.isBare()) {
        long awaitedAtMs = Math.max(each.awaitedAtMs, longAgoMs);
        stocks.add(new Stock(each, each.heapBytes(), awaitedAtMs, each.usedAtMs));
      }
    }
    stocks.sort(Comparator.comparingLong(Stock::awaitedAtMs).thenComparingLong(Stock::usedAtMs));
    closeForRoom(stocks);
  }

  private void closeForRoom(List<Stock> leastNeededFirst) {
    long heapBytes = leastNeededFirst.stream().mapToLong(Stock::heapBytes).sum();
    int count = leastNeededFirst.size();
    int surplusFiles = context.room().spool.surplusFiles();
    for (Stock stock : leastNeededFirst) {
      Channel channel = stock.channel();
      boolean hasFiles = channel.fileBytes() > 0;
      if (heapBytes > context.room().budgets.channelsBytes()
          || (surplusFiles > 0 && hasFiles && !channel.isAwaited())
          || (count > MAX_CHANNELS && !channel.isAwaited())) {
        close(channel);
        heapBytes -= stock.heapBytes();
        count--;
        surplusFiles -= hasFiles ? 1 : 0;
      }
    }
  }

  /** Gives up the least wanted pack if the disk is short. Leave it time to go before the next. */
  void freeDisk() {
    // Packs can outgrow the room that they claimed. The one that is furthest on then goes first.
    List<Channel> stuck = channels.values().stream().filter(Channel::waitsForRoom).toList();
    if (stuck.size() > 1) {
      stuck.stream().min(Comparator.comparingLong(Channel::fileBytes)).ifPresent(this::close);
    }
    if (context.room().spool.isTight()) {
      channels.values().stream()
          .filter(channel -> channel.fileBytes() > context.room().budgets.sliceBytes())
          .filter(channel -> context.nowMs() - channel.wantedAtMs > WANTED_MS)
          .min(Comparator.comparingLong(channel -> channel.wantedAtMs))
          .ifPresent(this::close);
    }
  }

  private void close(Channel channel) {
    channels.remove(new Key(channel.build, channel.cohort), channel);
    channel.close();
  }

  /** The view of the last beat; null before the first. */
  @Nullable View latestView() {
    return latest;
  }

  long heapBytes() {
    return tallies.heapBytes() + channels.values().stream().mapToLong(Channel::heapBytes).sum();
  }

  int followers() {
    return channels.values().stream().mapToInt(Channel::followers).sum();
  }
}
