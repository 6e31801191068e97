package fleetwarm.node.cli;

import fleetwarm.client.Address;
import fleetwarm.client.admin.CacheAdmin.NodeAnswer;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.NodeStatus.Build;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What the real commands choose from the nodes' statuses, for tools in simulated time. */
public final class Choices {
  private final Survey survey;

  /** Throws unless a confirmed majority has answered. */
  public Choices(List<NodeStatus> statuses) throws IOException {
    Address any = Address.parseOne("127.0.0.1:1");
    survey =
        Survey.ofMajority(statuses.stream().map(each -> new NodeAnswer(any, each, "")).toList());
  }

  public long cluster() {
    return survey.cluster();
  }

  public List<Build> all() {
    return survey.builds();
  }

  public List<Build> toPin(String wanted) throws IOException {
    return Releases.withTwins(survey.findRelease(wanted), survey.builds());
  }

  public List<Build> toRevoke(String wanted) throws IOException {
    return RevokePlan.of(survey.byMajority(), wanted).builds();
  }

  /** Throws if the command would not claim to cover later builds. */
  public Set<Hash> standInsToRevoke(String wanted) throws IOException {
    RevokePlan plan = RevokePlan.of(survey.byMajority(), wanted);
    plan.checkLaterBuilds();
    return plan.standIns();
  }

  /** As {@code retire --unused-for 0s --ignore-lost-uses}. */
  public List<Build> toRetire() {
    return Culling.choose(survey.builds(), any -> true);
  }

  /** As {@code expire --ignore-lost-uses} with {@code * unused-for 0s}. */
  public List<Build> toExpire(long nowMs) {
    Policy policy = new Policy(Map.of("*", new Policy.Rule(Duration.ZERO, 1)));
    return new Expiry(policy, Set.of(), nowMs).choose(survey.builds(), 0);
  }
}
