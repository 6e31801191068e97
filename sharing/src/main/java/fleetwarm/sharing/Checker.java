package fleetwarm.sharing;

import fleetwarm.claims.ClaimSet;
import fleetwarm.claims.ClaimSource;
import fleetwarm.claims.Ledger;
import fleetwarm.claims.Listener;
import fleetwarm.claims.Ticket;
import java.util.HashMap;
import java.util.Map;

/** The ledger that is in use, with the tables that it has opened. */
final class Checker<W> {
  private final Map<ClaimSource, Ledger.Table> tables = new HashMap<>();
  private Ledger<W> ledger;
  private long earlierNanos;
  private long earlierClaims;

  Checker(Ledger<W> ledger) {
    this.ledger = ledger;
  }

  Ticket<W> submit(ClaimSet<W> claims, Listener listener) {
    return ledger.submit(claims, listener);
  }

  Ticket<W> submit(ClaimSource source, int[] parts, Listener listener) {
    Ledger.Table table = tables.get(source);
    if (table == null) {
      table = ledger.open(source);
      tables.put(source, table);
    }
    return ledger.submit(table, parts, listener);
  }

  void replace(Ledger<W> fresh) {
    earlierNanos += ledger.cpuNanos();
    earlierClaims += ledger.distinctClaims();
    ledger = fresh;
    tables.clear();
  }

  /** Another thread may call this, and gets figures a little stale. */
  void addTo(Map<String, Number> statistics) {
    statistics.put("validation_cpu_ms", (earlierNanos + ledger.cpuNanos()) / 1e6);
    statistics.put("claims_distinct", earlierClaims + ledger.distinctClaims());
  }
}
