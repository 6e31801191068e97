package fleetwarm.examples.rules;

import fleetwarm.claims.ClaimSet;
import fleetwarm.claims.ClaimTree;
import fleetwarm.claims.Ledger;
import fleetwarm.claims.Verdict;
import fleetwarm.client.Address;
import fleetwarm.client.CacheClient;
import fleetwarm.client.Counters;
import fleetwarm.codec.ByteWriter;
import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.Catalog;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Received;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Decides events by named policies. Its answers are the same with any cache, or with none. */
public final class RulesEngine implements AutoCloseable {
  /** Where the plan that a policy now runs comes from. */
  public enum Origin {
    GENERAL,
    LOCAL,
    CACHE
  }

  /** Part of the fingerprint. Raise it whenever the meaning of plans or claims changes. */
  private static final String VERSION = "rules engine 1";

  private final Settings settings = new Settings();
  private final Ledger<Settings> ledger = new Ledger<>(settings, SettingClaim::read);
  private final SortedMap<String, Policy> policies = new TreeMap<>();
  private final Map<Catalog, Ledger.Table> tables = new HashMap<>();
  private final Queue<Received> arrivals = new ConcurrentLinkedQueue<>();
  private final CacheClient cache;

  /** Returns at once, whether or not the nodes answer. */
  public RulesEngine(Map<String, List<Rule>> rulesByPolicy, List<Address> nodes, FleetKey key) {
    rulesByPolicy.forEach((name, rules) -> policies.put(name, new Policy(rules, settings)));
    CacheClient.Config config = new CacheClient.Config(nodes, key, fingerprint(), "");
    cache = CacheClient.start(config, arrivals::addAll);
  }

  public Settings settings() {
    return settings;
  }

  /** The action of the policy's first rule that fires, or "allow". */
  public String decide(String policyName, Map<String, Long> event) {
    admitArrivals();
    Policy policy = policy(policyName);
    if (policy.takeTurnToSpecialize()) {
      specialize(policyName, policy);
    }
    return policy.decide(event);
  }

  public Origin origin(String policyName) {
    admitArrivals();
    return policy(policyName).origin();
  }

  public Counters counters() {
    return cache.counters();
  }

  @Override
  public void close() {
    cache.close();
  }

  /** Covers all that a plan relies on without a claim: the rules, and the engine itself. */
  private Hash fingerprint() {
    ByteWriter out = new ByteWriter().string(VERSION);
    policies.forEach(
        (name, policy) -> {
          out.string(name).unsigned(policy.rules.size());
          policy.rules.forEach(rule -> rule.write(out));
        });
    return Hash.of(out.toByteArray());
  }

  private void specialize(String name, Policy policy) {
    ClaimTree<Settings> recorder = new ClaimTree<>();
    Plan plan = Plan.specialize(policy.rules, settings, recorder);
    ClaimSet<Settings> claims = recorder.seal();
    if (policy.offer(plan, Origin.LOCAL, owner -> ledger.submit(claims, owner)) == Verdict.HOLDS) {
      cache.publish(name, /* hotness= */ 1, plan.encode(), claims.parts());
    }
  }

  /** The client's threads only queue entries. The ledger sees them here, on the engine's thread. */
  private void admitArrivals() {
    for (Received entry = arrivals.poll(); entry != null; entry = arrivals.poll()) {
      cache.report(entry, admit(entry));
    }
  }

  /** Returns whether the entry holds, or may yet. */
  private boolean admit(Received entry) {
    Policy policy = policies.get(entry.routine());
    if (policy == null) {
      return false;
    }
    Plan plan;
    try {
      plan = Plan.decode(policy.rules, entry.code());
    } catch (MalformedException damaged) {
      return false;
    }
    Ledger.Table table =
        tables.computeIfAbsent(entry.catalog(), catalog -> ledger.open(new CatalogSource(catalog)));
    return policy.offer(plan, Origin.CACHE, owner -> ledger.submit(table, entry.parts(), owner))
        != Verdict.BROKEN;
  }

  private Policy policy(String name) {
    Policy policy = policies.get(name);
    if (policy == null) {
      throw new IllegalArgumentException("no policy is named '" + name + "'");
    }
    return policy;
  }
}
