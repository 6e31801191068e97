package fleetwarm.examples.rules;

import fleetwarm.claims.Claim;
import fleetwarm.claims.Ledger;
import fleetwarm.client.Address;
import fleetwarm.client.CacheClient;
import fleetwarm.codec.ByteWriter;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.sharing.ClientTransport;
import fleetwarm.sharing.Observer;
import fleetwarm.sharing.Sharing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Decides events by named policies. Its answers are the same with any cache, or with none. */
public final class RulesEngine implements AutoCloseable {
  /** Where the plan that a policy now runs comes from. */
  public enum Origin {
    GENERAL,
    LOCAL,
    CACHE
  }

  /** Part of the fingerprint. Raise it whenever the meaning of plans or claims changes. */
  private static final String VERSION = "rules engine 2";

  private final Settings settings = new Settings();
  private final Map<String, Ruleset> policies = new HashMap<>();
  private final Sharing<Settings> sharing;

  /** Returns at once, whether or not the nodes answer. */
  public RulesEngine(Map<String, List<Rule>> rulesByPolicy, List<Address> nodes, FleetKey key) {
    CacheClient.Config config = new CacheClient.Config(nodes, key, fingerprint(rulesByPolicy), "");
    // It needs no waking, since it takes in the news before each decision.
    Sharing.Wiring wiring =
        new Sharing.Wiring(new ClientTransport(() -> config, System.err), () -> {});
    Ledger<Settings> ledger = new Ledger<>(settings, SettingClaim::read);
    sharing = Sharing.start(ledger, new PrivateSettings(), wiring, System.nanoTime());
    rulesByPolicy.forEach(
        (name, rules) -> policies.put(name, new Ruleset(name, rules, settings, sharing)));
  }

  public Settings settings() {
    return settings;
  }

  /** The action of the policy's first rule that fires, or "allow". */
  public String decide(String policyName, Map<String, Long> event) {
    return policy(policyName).decide(event);
  }

  public Origin origin(String policyName) {
    return policy(policyName).origin();
  }

  /** Such as {@code entries_received} and {@code published_saved}. */
  public Map<String, Number> statistics() {
    takeInNews();
    Map<String, Number> statistics = new TreeMap<>();
    sharing.addStatistics(statistics);
    return statistics;
  }

  @Override
  public void close() {
    sharing.close();
  }

  /** Covers all that a plan relies on without a claim: the rules, and the engine itself. */
  private static Hash fingerprint(Map<String, List<Rule>> rulesByPolicy) {
    ByteWriter out = new ByteWriter().string(VERSION);
    new TreeMap<>(rulesByPolicy)
        .forEach(
            (name, rules) -> {
              out.string(name).unsigned(rules.size());
              rules.forEach(rule -> rule.write(out));
            });
    return Hash.of(out.toByteArray());
  }

  private void takeInNews() {
    while (sharing.hasWork()) {
      sharing.work(System.nanoTime());
    }
  }

  private Ruleset policy(String name) {
    takeInNews();
    Ruleset policy = policies.get(name);
    if (policy == null) {
      throw new IllegalArgumentException("no policy is named '" + name + "'");
    }
    return policy;
  }

  /** The next plan made here leaves the false claims out, and so suits the other engine too. */
  private final class PrivateSettings implements Observer<Settings> {
    @Override
    public void refuted(List<Claim<Settings>> claims) {
      for (Claim<Settings> claim : claims) {
        if (claim instanceof SettingClaim onSetting) {
          onSetting.subject(settings).markPrivate();
        }
      }
    }
  }
}
