package fleetwarm.client;

import fleetwarm.client.Download.Event;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Request;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Gets answers of one frame from any node, and stays with a node while it serves well. It drives
 * each {@link Download} on the caller's thread, and belongs to one thread at a time.
 */
public final class Fetcher {
  /** A node has said what every other would, so there is no use in asking again. */
  public static final class Denied extends IOException {
    private static final long serialVersionUID = 1;

    Denied(String problem) {
      super(problem);
    }
  }

  private final Links links;
  private final Budget shared;
  private SocketNodes nodes;
  private Pace pace;
  private int node;

  public Fetcher(Links links, int first) {
    shared = links.network.newBudget();
    this.links = links;
    nodes = new SocketNodes(links.all());
    pace = new Pace(links.size(), System.nanoTime());
    node = first;
  }

  /** Throws if every node has failed or refused, or the time is up. */
  public <T extends Answer> T fetch(Request request, Class<T> wanted, long deadlineNs)
      throws IOException, InterruptedException {
    try {
      return fetchOnce(request, wanted, deadlineNs);
    } catch (IOException e) {
      if (!nodes.areOutdated()) {
        throw e;
      }
      return fetchOnce(request, wanted, deadlineNs);
    }
  }

  private <T extends Answer> T fetchOnce(Request request, Class<T> wanted, long deadlineNs)
      throws IOException, InterruptedException {
    links.renew();
    Budget budget =
        links.network.isOfATool
            ? new Budget(links.size() * Budget.HEDGE_TOKENS, System.nanoTime())
            : shared;
    if (!links.all().equals(nodes.links)) {
      nodes = new SocketNodes(links.all());
      pace = new Pace(links.size(), System.nanoTime());
      node = 0;
      budget.endRests();
    } else if (budget.leastRestNs(nodes.size(), System.nanoTime()) > 0) {
      throw new IOException("every node is busy");
    }
    for (List<Integer> broken = new ArrayList<>(); ; ) {
      List<Integer> order = Race.inTurn(node, nodes.size());
      order.removeAll(broken);
      order = budget.restingLast(order, System.nanoTime());
      Race race = new Race(nodes, order, budget, request, wanted, deadlineNs, Chance.RANDOM);
      Download download = new Download(race, pace);
      Event end = drive(download, deadlineNs);
      node = download.hasBegun() ? download.node : order.get(0);
      if (end == Event.DONE && wanted.isInstance(download.exchange().head)) {
        return download.head(wanted);
      } else if (end == Event.DONE && download.exchange().head instanceof Answer.Refused) {
        throw new Denied(download.exchange().problem);
      } else if (end != Event.MOVED) {
        broken.add(node);
        moveOn();
        if (end == Event.UNANSWERED) {
          throw new IOException(race.problems());
        } else if (broken.size() == nodes.size() || Clock.msUntil(deadlineNs) == 0) {
          throw new IOException(download.exchange().problem);
        }
      }
    }
  }

  private Event drive(Download download, long deadlineNs) throws InterruptedException {
    Event event = Event.NOTHING;
    try {
      for (boolean hasRead = false; ; hasRead = download.hasBegun()) {
        long nowNs = System.nanoTime();
        event = download.step(nowNs);
        download.answerNs = 0; // Nothing here would show that the first answer met an outage.
        if (event == Event.NOTHING && hasRead && nowNs - deadlineNs >= 0) {
          download.exchange().fail(Frames.timeout());
        } else if (event == Event.NOTHING) {
          nodes.work(download.wakeNs(nowNs), null);
        } else if (event != Event.HEAD) {
          return event;
        }
      }
    } finally {
      if (event != Event.DONE) {
        nodes.keepOnly(null);
      }
    }
  }

  /** Has the next fetch begin at another node. */
  public void moveOn() {
    node = (node + 1) % links.size();
  }
}
