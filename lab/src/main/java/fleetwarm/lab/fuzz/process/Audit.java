package fleetwarm.lab.fuzz.process;

import fleetwarm.app.tiering.Tiering;
import fleetwarm.claims.Claim;
import fleetwarm.claims.Verdict;
import fleetwarm.runtime.model.LinkedCode;
import fleetwarm.runtime.model.Modules;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Evaluates every claim of all installed code against the runtime, one by one. It remembers no
 * verdict, sets no watch and ignores what the ledger thinks.
 */
public final class Audit {
  private static final ThreadLocal<Audit> OF_THREAD = new ThreadLocal<>();

  private final Modules modules;
  private final Tiering tiering;
  private final Set<String> kinds = new TreeSet<>();
  private Map<LinkedCode, List<Claim<Modules>>> installed = Map.of();
  private long claimsChecked;

  Audit(Modules modules, Tiering tiering) {
    this.modules = modules;
    this.tiering = tiering;
    OF_THREAD.set(this);
  }

  /** Audits this thread's process. Tests patch a call of this into the runtime and the gate. */
  public static void now() {
    Audit audit = OF_THREAD.get();
    if (audit != null) {
      audit.check();
    }
  }

  void close() {
    OF_THREAD.remove();
  }

  /** Returns the code that is installed. */
  Set<LinkedCode> check() {
    Map<LinkedCode, List<Claim<Modules>>> current = new LinkedHashMap<>();
    for (Tiering.Installed code : tiering.installed()) {
      List<Claim<Modules>> claims = installed.get(code.code());
      if (claims == null) {
        claims = code.ticket().claims();
        claims.forEach(claim -> kinds.add(claim.getClass().getSimpleName()));
      }
      current.put(code.code(), claims);
      for (Claim<Modules> claim : claims) {
        claimsChecked++;
        if (claim.check(modules, fact -> {}) != Verdict.HOLDS) {
          throw new Fault(
              "audit: %s expects that %s, but %s"
                  .formatted(code.name(), claim, claim.observed(modules)));
        }
      }
    }
    for (LinkedCode earlier : installed.keySet()) {
      if (!current.containsKey(earlier) && (earlier.valid || earlier.routine.code == earlier)) {
        throw new Fault("audit: discarded code of " + earlier.routine + " can still run");
      }
    }
    installed = current;
    return current.keySet();
  }

  long claimsChecked() {
    return claimsChecked;
  }

  /** The kinds of claim that installed code has made. */
  Set<String> kinds() {
    return kinds;
  }
}
