package fleetwarm.client;

import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.Request;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Gets one request answered by any node. It asks one at a time, and adds the next when that one
 * fails, refuses or stays silent. A silent node stays in the race, so when all nodes are merely
 * slow no work is thrown away. While it waits for one, it asks the others again now and then. It
 * ends where a {@link Download} begins. It is used once, by one thread.
 */
public final class Race {
  /** A node has said what every other would, so there is no use in asking again. */
  public static final class Denied extends IOException {
    private static final long serialVersionUID = 1;

    Denied(Call call) {
      super(call.problem());
    }
  }

  private static final int LONGEST_FAVOUR_MS = 1_000;

  /** With as much again at random, a fleet asks no more often than in any other outage. */
  private static final int AGAIN_MS = 400;

  private final List<Link> links;
  private final int first;
  private final int width;
  private long deadlineNs;
  private boolean favoursTheFirst;

  /** A poll that the node may hold past the deadline, behind a proxy that drops heartbeats. */
  private @Nullable Call longPoll;

  private final BlockingQueue<Call.Event> events = new LinkedBlockingQueue<>();
  private final List<Call> calls = new ArrayList<>();

  /**
   * A race that starts at {@code links[first % size]}, and gives up once {@code width} links have
   * failed and none is silent.
   */
  Race(List<Link> links, int first, int width, long deadlineNs) {
    this.width = Math.min(width, links.size());
    this.links = links;
    this.first = first;
    this.deadlineNs = deadlineNs;
  }

  /**
   * Asks the first link on its kept connection and on this thread, which is all that a healthy long
   * poll needs. Its silence counts after {@code silenceMs}. Then {@link #run} must be called.
   * Returns how long heartbeats held it, by which the deadline has moved.
   */
  long startOnKeptConnection(Request request, int silenceMs) {
    Call call = newCall(nextLink(), request, silenceMs);
    boolean hasStarted = call.startOnKeptConnection();
    long heldNs = call.heldNs();
    deadlineNs += heldNs;
    if (hasStarted) {
      call.run();
    } else {
      longPoll = Heartbeat.mostFor(request) > 0 && call.isSent() ? call : null;
      call.link.submit(call);
      events.add(new Call.Event(call, Call.Kind.SILENT));
    }
    return heldNs;
  }

  /** Returns the first call with the wanted answer or a large one, and aborts all others. */
  Call run(Request request, Class<? extends Answer> wanted)
      throws IOException, InterruptedException {
    Call winner = null;
    try {
      winner = awaitWinner(request, wanted);
      return winner;
    } finally {
      for (Call call : calls) {
        if (!call.equals(winner)) {
          call.abort();
        }
        if (winner == null || !call.link.equals(winner.link)) {
          call.link.closeIdle();
        }
      }
    }
  }

  /** For when the first node's answer is worth more. If another is quick, that costs no time. */
  void favourTheFirst() {
    favoursTheFirst = true;
  }

  /** How many nodes were asked. */
  int asked() {
    return calls.size();
  }

  private Call awaitWinner(Request request, Class<? extends Answer> wanted)
      throws IOException, InterruptedException {
    int silenceMs = links.get(0).network.firstSilenceMs;
    boolean askNext = calls.isEmpty();
    List<Link> failed = new ArrayList<>();
    long againNs = 0;
    Call held = longPoll;
    for (int ended = 0; ended < Math.max(width, calls.size()); ) {
      boolean overdue = Clock.msUntil(deadlineNs) == 0 && !calls.isEmpty();
      if (askNext && !overdue && calls.size() < links.size()) {
        Call call = newCall(nextLink(), request, calls.isEmpty() ? silenceMs : 2 * silenceMs);
        call.link.submit(call);
      } else if (!overdue && held != null && isOnlyHope(held, askNext)) {
        held.abort();
        held.link.submit(newCall(held.link, request, 2 * silenceMs));
        held = null;
      } else if (!overdue
          && calls.size() >= links.size()
          && !failed.isEmpty()
          && Clock.msUntil(againNs) == 0) {
        Link link = failed.remove(0);
        link.submit(newCall(link, request, 2 * silenceMs));
        againNs = afterAPause();
      }
      boolean last = overdue && isNoneAtWork();
      Call.Event event = events.poll(last ? 0 : silenceMs, TimeUnit.MILLISECONDS);
      Call latest = calls.get(calls.size() - 1);
      if (event == null) {
        if (last) {
          break;
        }
        askNext = latest.stalled();
      } else if (event.kind() == Call.Kind.ANSWERED && mayBe(wanted, event.call())) {
        return favoursTheFirst ? firstOr(event.call(), wanted) : event.call();
      } else if (event.kind() == Call.Kind.ANSWERED && deniesAFetch(wanted, event.call())) {
        throw new Denied(event.call());
      } else {
        askNext = event.call().equals(latest);
        if (event.kind() != Call.Kind.SILENT) {
          ended++;
          if (held != null || !event.call().equals(longPoll)) {
            failed.add(event.call().link);
          }
          againNs = afterAPause();
        }
      }
    }
    List<String> problems = new ArrayList<>();
    for (Call call : calls.subList(0, Math.min(calls.size(), links.size()))) {
      problems.add(call.problem());
    }
    throw new IOException(String.join("; ", problems));
  }

  /** Whether all other nodes have had their chance, and so a prompt answer is asked of this one. */
  private boolean isOnlyHope(Call held, boolean isLatestSilent) {
    return !held.finished()
        && calls.size() >= links.size()
        && (isLatestSilent || calls.get(calls.size() - 1).finished());
  }

  /** The time that the winner took shows how busy all nodes are. */
  private Call firstOr(Call winner, Class<? extends Answer> wanted) throws InterruptedException {
    Call favourite = calls.get(0);
    long endNs = Clock.after(Math.min(2 * Clock.msSince(winner.madeNs), LONGEST_FAVOUR_MS));
    while (!winner.equals(favourite)) {
      Call.Event event =
          events.poll(favourite.ended() ? 0 : Clock.msUntil(endNs), TimeUnit.MILLISECONDS);
      if (event == null) {
        break;
      }
      if (event.call().equals(favourite) && event.kind() != Call.Kind.SILENT) {
        return event.kind() == Call.Kind.ANSWERED && mayBe(wanted, favourite) ? favourite : winner;
      }
    }
    return winner;
  }

  /** A refusal is never large. */
  private static boolean mayBe(Class<? extends Answer> wanted, Call call) {
    return !call.hasAnswer() || wanted.isInstance(call.answer());
  }

  private static boolean deniesAFetch(Class<? extends Answer> wanted, Call call) {
    return call.answer() instanceof Answer.Refused refused
        && refused.reason() == Answer.Reason.INVALID
        && wanted == Answer.Found.class;
  }

  /** Every other call keeps its own deadline, and may only be waiting for a core. */
  private boolean isNoneAtWork() {
    for (Call call : calls) {
      if (!call.ended() && (call.finished() || !call.stalled())) {
        return false;
      }
    }
    return true;
  }

  private static long afterAPause() {
    return Clock.after(AGAIN_MS + (long) Chance.RANDOM.nextInt(AGAIN_MS));
  }

  private Link nextLink() {
    return links.get((first + calls.size()) % links.size());
  }

  private Call newCall(Link link, Request request, int silenceMs) {
    Call call = new Call(link, request, deadlineNs, silenceMs, events);
    calls.add(call);
    return call;
  }
}
