package fleetwarm.lab.rollout;

import fleetwarm.client.Address;
import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.support.LabException;
import fleetwarm.protocol.FleetKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which cache a rollout uses: nodes of its own, which it can make fail, or given ones. */
final class NodeOptions {
  @Option(names = "--nodes", description = "How many nodes to start on this machine: 3, 5 or 7.")
  int nodes = 3;

  @Option(
      names = "--fault",
      paramLabel = "SECONDS:ACTION:NODE",
      description =
          "Acts on those nodes. ACTION is kill, wipe, start, pause or resume, and NODE is a number,"
              + " all or busiest. May be repeated.")
  List<String> faultTexts = new ArrayList<>();

  @Option(names = "--cache", paramLabel = "HOST:PORT,...", description = "Use these nodes instead.")
  @Nullable String addresses;

  @Option(names = "--key-file", description = "Their fleet key, if it is not in the usual place.")
  @Nullable String keyFile;

  List<Fault> faults() {
    if (!List.of(3, 5, 7).contains(nodes)) {
      throw new LabException("--nodes must be 3, 5 or 7");
    }
    if (addresses != null && !faultTexts.isEmpty()) {
      throw new LabException("--fault acts on the rollout's own nodes, so not with --cache");
    }
    return faultTexts.stream().map(text -> Fault.parse(text, nodes)).toList();
  }

  @Nullable Cache given() throws IOException {
    if (addresses == null) {
      return null;
    }
    try {
      Address.parseList(addresses);
    } catch (IllegalArgumentException e) {
      throw new LabException(String.valueOf(e.getMessage()));
    }
    Path key = FleetKey.locate(keyFile);
    // Without a key every instance would quietly run cache-free.
    FleetKey.read(key);
    return new Cache(addresses, key);
  }
}
