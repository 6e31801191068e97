package fleetwarm.lab.services;

import java.io.IOException;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A sample service of one size, compiled and ready to run. */
public final class Sample {
  private final Service service;
  private final Size size;
  private final Workspace workspace;
  private final Guest ordinary;
  private final Map<Traffic, Script> requests = new ConcurrentHashMap<>();

  public Sample(Service service, Size size, Workspace workspace) throws IOException {
    this.service = service;
    this.size = size;
    this.workspace = workspace;
    this.ordinary = workspace.build(service.generator().sources(size));
  }

  public Workspace workspace() {
    return workspace;
  }

  /** The first build with the fleet's usual settings. */
  public Guest ordinary() {
    return ordinary;
  }

  public Workload workload(Guest guest, Traffic traffic) throws IOException, InterruptedException {
    Script responses = new ShardBlank(guest.shard()).blank(responses(guest, traffic));
    return new Workload(guest, traffic.mix(), requests(traffic), responses);
  }

  public Script requests(Traffic traffic) {
    return requests.computeIfAbsent(traffic, wanted -> service.generator().requests(size, wanted));
  }

  Script responses(Guest guest, Traffic traffic) throws IOException, InterruptedException {
    return workspace.responses(guest, requests(traffic));
  }

  @Override
  public String toString() {
    return (service + " (" + size + ")").toLowerCase(Locale.ROOT);
  }
}
