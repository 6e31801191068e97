package fleetwarm.client;

import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Makes statuses whole. It asks a node that has left builds out for all of them, page by page, so a
 * node counts as having answered only once its list has ended. It belongs to one thread.
 */
public final class StatusPages {
  private final Request.Status wanted;
  private final Map<Link, NodeStatus> begun = new HashMap<>();
  private final Map<Call, NodeStatus> completed = new HashMap<>();

  public StatusPages(Request.Status wanted) {
    this.wanted = wanted;
  }

  /** Returns the status that the call completes. Otherwise it may ask for the next page. */
  public @Nullable NodeStatus hear(Call call, Broadcast broadcast) {
    if (call.answer() instanceof NodeStatus told) {
      if (call.request instanceof Request.StatusPage) {
        add(call, told, broadcast);
      } else if (told.isCut()) {
        begin(call.link, told, broadcast);
      } else {
        completed.put(call, told.with(wantedIn(told)));
      }
    } else if (call.request instanceof Request.Status asked
        && !asked.name().isEmpty()
        && Call.isOfAnEarlierRelease(call.problem())) {
      broadcast.send(call.link, new Request.Status());
    }
    return completedBy(call);
  }

  public @Nullable NodeStatus completedBy(Call call) {
    return completed.get(call);
  }

  private List<NodeStatus.Build> wantedIn(NodeStatus status) {
    List<NodeStatus.Build> builds = new ArrayList<>();
    for (NodeStatus.Build build : status.builds()) {
      if (wanted.covers(build.fingerprint(), build.notes())) {
        builds.add(build);
      }
    }
    return builds;
  }

  private void begin(Link link, NodeStatus node, Broadcast broadcast) {
    begun.put(link, node.with(new ArrayList<>()));
    broadcast.send(link, new Request.StatusPage(null));
  }

  private void add(Call call, NodeStatus page, Broadcast broadcast) {
    NodeStatus soFar = Objects.requireNonNull(begun.get(call.link));
    List<NodeStatus.Build> builds = page.builds();
    if (!page.member().equals(soFar.member())
        || page.ready() != soFar.ready()
        || page.confirmed() != soFar.confirmed()) {
      begin(call.link, page, broadcast); // It does not vouch for the earlier pages.
    } else if (builds.isEmpty()) {
      completed.put(call, page.with(soFar.builds()));
    } else {
      soFar.builds().addAll(wantedIn(page));
      broadcast.renew();
      broadcast.send(
          call.link, new Request.StatusPage(builds.get(builds.size() - 1).fingerprint()));
    }
  }
}
