package fleetwarm.examples.rules;

import fleetwarm.claims.ClaimSet;
import fleetwarm.claims.ClaimTree;
import fleetwarm.sharing.Candidate;
import fleetwarm.sharing.Compiled;
import fleetwarm.sharing.Installer;
import fleetwarm.sharing.Sharing;
import fleetwarm.sharing.Slot;
import fleetwarm.sharing.Turn;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The rules of one policy, and the plan that decides by them now. To the cache, a routine. */
final class Ruleset implements Installer<Settings> {
  private static final int HOT_DECISIONS = 100;

  private record Specialized(Plan plan, ClaimSet<Settings> claims) implements Compiled<Settings> {
    @Override
    public byte[] encode() {
      return plan.encode();
    }
  }

  private final List<Rule> rules;
  private final Settings settings;
  private final Plan general;
  private final Slot<Settings> slot;
  private Plan plan;
  private int generalDecisions;
  private @Nullable Turn turn;

  Ruleset(String name, List<Rule> rules, Settings settings, Sharing<Settings> sharing) {
    this.rules = List.copyOf(rules);
    this.settings = settings;
    general = Plan.general(this.rules);
    plan = general;
    slot = sharing.want(name, this);
  }

  String decide(Map<String, Long> event) {
    if (slot.installed() == null && ++generalDecisions >= HOT_DECISIONS) {
      specializeInTurn(System.nanoTime());
    }
    return plan.decide(event, settings);
  }

  /** In a crowd the turn is a little later, and another engine's plan may come first. */
  private void specializeInTurn(long nowNs) {
    Turn mine = turn != null ? turn : slot.turnWhenHot(nowNs);
    turn = mine;
    if (nowNs - mine.notBeforeNs() >= 0) {
      ClaimTree<Settings> recorder = new ClaimTree<>();
      Plan made = Plan.specialize(rules, settings, recorder);
      slot.submit(new Specialized(made, recorder.seal()), mine, generalDecisions, nowNs);
      coolDown();
    }
  }

  private void coolDown() {
    generalDecisions = 0;
    turn = null;
  }

  RulesEngine.Origin origin() {
    Candidate<Settings> installed = slot.installed();
    if (installed == null) {
      return RulesEngine.Origin.GENERAL;
    }
    return installed.isFromCache() ? RulesEngine.Origin.CACHE : RulesEngine.Origin.LOCAL;
  }

  @Override
  public Outcome install(Candidate<Settings> candidate) {
    plan =
        candidate.isFromCache()
            ? Plan.decode(rules, candidate.code())
            : ((Specialized) candidate.local()).plan();
    coolDown();
    return Outcome.INSTALLED;
  }

  @Override
  public void discard() {
    plan = general;
  }
}
