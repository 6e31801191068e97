package fleetwarm.client;

import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Phrase;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Traits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The thread that finds out, once, how a build with no entries differs from the nearest seeded. */
public final class Comparison implements Runnable {
  private static final int TRIES = 8;
  private static final int MOST_SHOWN = 4;
  private static final int FINGERPRINT_DIGITS = 16;

  private final CacheClient.Config config;
  private final Links links;
  private final SharedState shared;

  Comparison(CacheClient.Config config, Network network, SharedState shared) {
    this.config = config;
    this.links = Links.shuffled(network);
    this.shared = shared;
  }

  @Override
  public void run() {
    try {
      Backoff backoff = new Backoff();
      Budget budget = links.network.newBudget();
      for (int tries = 1; !compare() && tries < TRIES; tries++) {
        Threads.sleep(budget.pauseMs(backoff, 0, System.nanoTime()));
      }
    } catch (RuntimeException | Error e) {
      shared.inbox.failed("finding the nearest build", e);
    } finally {
      links.close();
    }
  }

  private boolean compare() {
    Request request = new Request.Nearest(config.fingerprint(), config.traits());
    try {
      tell(
          new Fetcher(links, 0).fetch(request, Answer.Nearest.class, Clock.after(Patience.MAX_MS)));
      return true;
    } catch (IOException | InterruptedException nobodyAnswered) {
      return false;
    }
  }

  private void tell(Answer.Nearest nearest) {
    List<String> differing = config.traits().differences(nearest.traits());
    if (!nearest.traits().isEmpty() && !differing.isEmpty()) {
      // The name comes last, as a long state loses its end.
      shared.warmth.explainUnseeded(
          "differs in " + String.join(", ", differing) + " from " + nameOf(nearest));
    }
    shared.inbox.unseeded(inWords(config.traits(), nearest));
  }

  public static String inWords(Traits ours, Answer.Nearest nearest) {
    if (nearest.traits().isEmpty()) {
      return "no other build is seeded";
    }
    String title =
        nameOf(nearest) + (nearest.name().isEmpty() ? "" : " (" + digitsOf(nearest) + ")");
    return "the nearest seeded build, " + title + ", differs" + inWords(ours, nearest.traits());
  }

  private static String inWords(Traits ours, Traits theirs) {
    List<String> differing = ours.differences(theirs);
    List<String> clauses = new ArrayList<>();
    for (String name : differing.subList(0, Math.min(differing.size(), MOST_SHOWN))) {
      clauses.add(
          (name + " is " + shown(ours, name) + " here and ") + (shown(theirs, name) + " there"));
    }
    if (differing.size() > MOST_SHOWN) {
      clauses.add("and " + (differing.size() - MOST_SHOWN) + " more");
    }
    return clauses.isEmpty()
        ? " in something that is not public"
        : ": " + String.join("; ", clauses);
  }

  private static String nameOf(Answer.Nearest nearest) {
    return nearest.name().isEmpty() ? digitsOf(nearest) : "'" + Phrase.of(nearest.name()) + "'";
  }

  private static String digitsOf(Answer.Nearest nearest) {
    return nearest.fingerprint().toString().substring(0, FINGERPRINT_DIGITS);
  }

  private static String shown(Traits traits, String name) {
    String value = traits.get(name);
    return value == null ? "absent" : value.isEmpty() ? "empty" : value;
  }
}
