package fleetwarm.app.tiering;

import fleetwarm.claims.Claim;
import fleetwarm.claims.ClaimSource;
import fleetwarm.claims.Ledger;
import fleetwarm.claims.Listener;
import fleetwarm.claims.Ticket;
import fleetwarm.claims.Verdict;
import fleetwarm.client.CacheClient;
import fleetwarm.client.Counters;
import fleetwarm.client.Receiver;
import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.codec.MalformedException;
import fleetwarm.optimizer.Optimizer;
import fleetwarm.protocol.Catalog;
import fleetwarm.protocol.Received;
import fleetwarm.runtime.Guest;
import fleetwarm.runtime.claims.ClaimKinds;
import fleetwarm.runtime.claims.StaticClaim;
import fleetwarm.runtime.code.Code;
import fleetwarm.runtime.code.CodeReader;
import fleetwarm.runtime.code.CodeWriter;
import fleetwarm.runtime.exec.Machine;
import fleetwarm.runtime.exec.Tier;
import fleetwarm.runtime.model.Field;
import fleetwarm.runtime.model.LinkException;
import fleetwarm.runtime.model.LinkedCode;
import fleetwarm.runtime.model.Modules;
import fleetwarm.runtime.model.Routine;
import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** What became of entries. The guest thread writes it; another may read figures a little stale. */
final class Tally {
  static final String MALFORMED = "Malformed";

  long received;
  long installedFromCache;
  long claimsCovered;
  long waiting;
  long invalidated;
  long discardedForExits;

  private final Map<String, Long> refusals = new LinkedHashMap<>();

  /** Counts a refused entry under the kind of its false claim, or as {@link #MALFORMED}. */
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
    statistics.put("rejected", rejected);
    for (Map.Entry<String, Long> refusal : refusals.entrySet()) {
      String words = refusal.getKey().replaceAll("([A-Z])", "_$1").toLowerCase(Locale.ROOT);
      statistics.put("rejected" + words, refusal.getValue());
    }
  }
}
