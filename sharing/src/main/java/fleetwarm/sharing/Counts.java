package fleetwarm.sharing;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * What became of entries. The machine writes it; another thread may read figures a little stale.
 */
final class Counts {
  long received;
  long installedFromCache;
  long claimsCovered;
  long waiting;
  long invalidated;
  long discardedForExits;
  long withdrawn;
  long replaced;

  private final Map<String, Long> refusals = new LinkedHashMap<>();

  /** Counts a refused entry under a reason in camel case, such as the class of its false claim. */
  synchronized void refuse(String reason) {
    refusals.put(reason, refusals.getOrDefault(reason, 0L) + 1);
  }

  synchronized void addTo(Map<String, Number> statistics) {
    long rejected = 0;
    for (long count : refusals.values()) {
      rejected += count;
    }
    statistics.put("entries_received", received);
    statistics.put("installed_from_cache", installedFromCache);
    statistics.put("claims_covered", claimsCovered);
    statistics.put("waiting", waiting);
    statistics.put("invalidated", invalidated);
    statistics.put("discarded_for_exits", discardedForExits);
    statistics.put("early_replaced", replaced);
    statistics.put("rejected", rejected);
    for (Map.Entry<String, Long> refusal : refusals.entrySet()) {
      // A regular expression would start classes of the JDK on a thread that is not the service's.
      StringBuilder key = new StringBuilder("rejected");
      for (int i = 0; i < refusal.getKey().length(); i++) {
        char letter = refusal.getKey().charAt(i);
        key.append(Character.isUpperCase(letter) ? "_" : "").append(Character.toLowerCase(letter));
      }
      statistics.put(key.toString(), refusal.getValue());
    }
  }
}
