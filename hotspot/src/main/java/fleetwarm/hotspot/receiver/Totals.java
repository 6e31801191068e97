package fleetwarm.hotspot.receiver;

import fleetwarm.hotspot.install.Installation;
import fleetwarm.sharing.Sharing;
import java.util.Map;

/** What a receiver counts beyond what {@link Sharing} does. */
final class Totals {
  private final long[] outcomes = new long[Installation.Outcome.values().length];
  private long installNs;
  long lookNs;
  long codeBytes;
  long lost;
  long wrongGuesses;
  long leftToC2;
  long restarts;

  void count(Installation.Outcome outcome, long tookNs) {
    outcomes[outcome.ordinal()]++;
    installNs += tookNs;
  }

  long of(Installation.Outcome outcome) {
    return outcomes[outcome.ordinal()];
  }

  void addTo(Map<String, Number> statistics) {
    statistics.put("installs", of(Installation.Outcome.INSTALLED));
    statistics.put("install_ms", installNs / 1e6);
    statistics.put("poll_ms", lookNs / 1e6);
    statistics.put("lost", lost);
    statistics.put("wrong_guesses", wrongGuesses);
    statistics.put(
        "refused_by_vm", of(Installation.Outcome.LOST_BET) + of(Installation.Outcome.SAME_OBJECTS));
    statistics.put("no_room", of(Installation.Outcome.NO_ROOM));
    statistics.put("left_to_c2", leftToC2);
    statistics.put("restarts", restarts);
  }
}
