package fleetwarm.examples.rules;

import fleetwarm.claims.Claim;
import fleetwarm.claims.Listener;
import fleetwarm.claims.Ticket;
import fleetwarm.claims.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A list of rules, and the specialized plans for it that hold or wait. To the cache, a routine. */
final class Policy {
  private static final int HOT_DECISIONS = 100;

  final List<Rule> rules;
  private final Settings settings;
  private final Plan general;
  private final List<Candidate> holding = new ArrayList<>();
  private int generalDecisions;

  Policy(List<Rule> rules, Settings settings) {
    this.rules = List.copyOf(rules);
    this.settings = settings;
    this.general = Plan.general(this.rules);
  }

  String decide(Map<String, Long> event) {
    if (holding.isEmpty()) {
      generalDecisions++;
      return general.decide(event, settings);
    }
    return holding.get(0).plan.decide(event, settings);
  }

  /** Whether it is time to specialize here. After a yes, the count starts again. */
  boolean takeTurnToSpecialize() {
    boolean hot = generalDecisions >= HOT_DECISIONS;
    if (hot) {
      generalDecisions = 0;
    }
    return hot;
  }

  RulesEngine.Origin origin() {
    return holding.isEmpty() ? RulesEngine.Origin.GENERAL : holding.get(0).origin;
  }

  /** The one gate for local and received plans. {@code submit} hands the claims to the ledger. */
  Verdict offer(Plan plan, RulesEngine.Origin origin, Function<Listener, Ticket<Settings>> submit) {
    Candidate candidate = new Candidate(plan, origin);
    Ticket<Settings> ticket = submit.apply(candidate);
    candidate.ticket = ticket;
    // The listener hears only of later changes, so the first verdict is acted on here.
    if (ticket.verdict() == Verdict.HOLDS) {
      candidate.holds();
    } else if (ticket.verdict() == Verdict.BROKEN) {
      candidate.broken();
    }
    return ticket.verdict();
  }

  private final class Candidate implements Listener {
    final Plan plan;
    final RulesEngine.Origin origin;
    @Nullable Ticket<Settings> ticket;

    Candidate(Plan plan, RulesEngine.Origin origin) {
      this.plan = plan;
      this.origin = origin;
    }

    @Override
    public void holds() {
      holding.add(this);
    }

    /** The next plan made here leaves the false claims out, and so suits the other engine too. */
    @Override
    public void broken() {
      holding.remove(this);
      if (ticket != null) {
        for (Claim<Settings> claim : ticket.broken()) {
          if (claim instanceof SettingClaim falseClaim) {
            falseClaim.subject(settings).markPrivate();
          }
        }
      }
    }
  }
}
