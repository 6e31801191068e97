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
  private final @Nullable String runName;
  private final Map<Link, NodeStatus> begun = new HashMap<>();
  private final Map<Call, NodeStatus> completed = new HashMap<>();

  private StatusPages(@Nullable String runName) {
    this.runName = runName;
  }

  public static StatusPages ofAllBuilds() {
    return new StatusPages(null);
  }

  /** Spares a service's heap: of pages it keeps only the builds with runs of this name. */
  static StatusPages ofRuns(String name) {
    return new StatusPages(name);
  }

  /** Returns the status that the event completes. Otherwise it may ask for the next page. */
  public @Nullable NodeStatus hear(Call.Event event, Broadcast broadcast) {
    Call call = event.call();
    if (event.kind() == Call.Kind.ANSWERED && call.answer() instanceof NodeStatus told) {
      if (call.request instanceof Request.StatusPage) {
        add(call, told, broadcast);
      } else if (told.isCut()) {
        begin(call.link, told, broadcast);
      } else {
        completed.put(call, told);
      }
    }
    return completedBy(call);
  }

  public @Nullable NodeStatus completedBy(Call call) {
    return completed.get(call);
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
      for (NodeStatus.Build build : builds) {
        if (runName == null || !build.notes().runs(runName).isEmpty()) {
          soFar.builds().add(build);
        }
      }
      broadcast.renew();
      broadcast.send(
          call.link, new Request.StatusPage(builds.get(builds.size() - 1).fingerprint()));
    }
  }
}
