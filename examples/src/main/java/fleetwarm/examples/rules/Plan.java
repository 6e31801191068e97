package fleetwarm.examples.rules;

import fleetwarm.claims.ClaimTree;
import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A policy's rules, without those that are switched off, and with their limits filled in. */
final class Plan {
  /** Tries one rule. Without a folded limit, it reads the rule's settings each time. */
  private record Step(int ruleIndex, @Nullable Long foldedLimit) {}

  private final List<Rule> rules;
  private final List<Step> steps = new ArrayList<>();

  private Plan(List<Rule> rules) {
    this.rules = rules;
  }

  /** The plan that assumes nothing, and so needs no claims. */
  static Plan general(List<Rule> rules) {
    Plan plan = new Plan(rules);
    for (int i = 0; i < rules.size(); i++) {
      plan.steps.add(new Step(i, null));
    }
    return plan;
  }

  /** Folds what it can of the settings, and records a claim for each value that it relies on. */
  static Plan specialize(List<Rule> rules, Settings settings, ClaimTree<Settings> claims) {
    Plan plan = new Plan(rules);
    for (int i = 0; i < rules.size(); i++) {
      Rule rule = rules.get(i);
      Boolean on = settings.feature(rule.feature()).constant();
      Long limit = settings.limit(rule.limit()).constant();
      if (on != null && !on) {
        claims.add(new SettingClaim.FeatureIs(rule.feature(), false));
      } else if (on != null && limit != null) {
        claims.add(new SettingClaim.FeatureIs(rule.feature(), true));
        claims.add(new SettingClaim.LimitIs(rule.limit(), limit));
        plan.steps.add(new Step(i, limit));
      } else {
        plan.steps.add(new Step(i, null));
      }
    }
    return plan;
  }

  static Plan decode(List<Rule> rules, ByteReader in) {
    Plan plan = new Plan(rules);
    while (in.remaining() > 0) {
      int ruleIndex = in.below(rules.size());
      plan.steps.add(new Step(ruleIndex, in.below(2) == 1 ? Long.valueOf(in.signed()) : null));
    }
    return plan;
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter();
    for (Step step : steps) {
      Long limit = step.foldedLimit();
      out.unsigned(step.ruleIndex()).unsigned(limit == null ? 0 : 1);
      if (limit != null) {
        out.signed(limit);
      }
    }
    return out.toByteArray();
  }

  String decide(Map<String, Long> event, Settings settings) {
    for (Step step : steps) {
      Rule rule = rules.get(step.ruleIndex());
      Long limit = step.foldedLimit();
      if (limit != null ? rule.exceeds(event, limit) : rule.fires(event, settings)) {
        return rule.action();
      }
    }
    return "allow";
  }
}
