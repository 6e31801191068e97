package fleetwarm.client;

import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.SealException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Gets answers of one frame from any node, and stays with a node while it serves well. It belongs
 * to one thread at a time.
 */
public final class Fetcher {
  private final Links links;
  private List<Link> paced;
  private Pace pace;
  private int node;
  private @Nullable Call answered;

  public Fetcher(Links links, int first) {
    this.links = links;
    paced = links.all();
    pace = new Pace(links.size());
    node = first;
  }

  /** Throws if every node has failed or refused, or the time is up. */
  public <T extends Answer> T fetch(Request request, Class<T> wanted, long deadlineNs)
      throws IOException, InterruptedException {
    try {
      return fetchOnce(request, wanted, deadlineNs);
    } catch (IOException e) {
      if (!links.hasSplitName()) {
        throw e;
      }
      return fetchOnce(request, wanted, deadlineNs);
    }
  }

  private <T extends Answer> T fetchOnce(Request request, Class<T> wanted, long deadlineNs)
      throws IOException, InterruptedException {
    links.renew();
    if (!links.all().equals(paced)) {
      paced = links.all();
      pace = new Pace(links.size());
      node = 0;
    }
    for (List<Link> left = new ArrayList<>(links.all()); ; ) {
      while (!left.contains(links.all().get(node))) {
        moveOn();
      }
      Race race = new Race(left, left.indexOf(links.all().get(node)), left.size(), deadlineNs);
      moveOn(); // For the case that nobody answers.
      Call call = race.run(request, wanted);
      node = call.link.index;
      try {
        T answer = new Download(call, pace, deadlineNs).answer(wanted);
        pace.end();
        answered = call;
        return answer;
      } catch (Download.Outpaced slow) {
        node = slow.fasterNode;
      } catch (IOException | MalformedException | SealException e) {
        call.fail(e);
        moveOn();
        left.remove(call.link);
        if (left.isEmpty() || Clock.msUntil(deadlineNs) == 0) {
          throw new IOException(call.problem(), e);
        }
      } finally {
        call.abort(); // Closes the connection, unless the whole answer was read.
      }
    }
  }

  /** The call that brought the last answer. */
  Call answered() {
    return Objects.requireNonNull(answered);
  }

  /** Has the next fetch begin at another node. */
  public void moveOn() {
    node = (node + 1) % links.size();
  }
}
