package fleetwarm.lab.herd;

import fleetwarm.client.Address;
import fleetwarm.client.CacheClient;
import fleetwarm.client.Publication;
import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Nodes;
import fleetwarm.lab.support.LabException;
import fleetwarm.lab.support.Scratch;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Real node processes, and what a scenario needs to load them. */
final class Stage {
  interface Action {
    void run() throws InterruptedException;
  }

  static final int PATIENCE_MS = 120_000;

  /** For the nodes to pull from each other and to build their packs. */
  private static final int SETTLE_MS = 5_000;

  final Scratch scratch;
  final int serverCores;

  /** The words that put a command on the servers' cores. */
  final List<String> pin;

  final Nodes nodes;
  final List<Address> addresses;
  final FleetKey key;
  final SyntheticBuild build = new SyntheticBuild();

  Stage(Scratch scratch, Cores cores, int nodeCount) throws IOException, InterruptedException {
    this.scratch = scratch;
    pin = cores.pinToAll();
    serverCores = cores.count();
    nodes = Nodes.start(scratch, nodeCount, scratch.folder().resolve("fleet.key"), pin);
    addresses = Address.parseList(nodes.cache().addresses());
    key = FleetKey.read(nodes.cache().keyFile());
  }

  /** A fingerprint for each number. */
  static Hash fingerprint(int build) {
    return Hash.of(new byte[] {(byte) build});
  }

  CacheClient.Config config(int buildNumber) {
    return new CacheClient.Config(addresses, key, fingerprint(buildNumber), "");
  }

  Publication publish(CacheClient client, int routine, long hotness) {
    return client.publish(
        SyntheticBuild.name(routine), hotness, build.code(routine), build.parts(routine));
  }

  /** Saves the first routines of a build, as a canary does. */
  void seed(int buildNumber, int routines) throws InterruptedException {
    try (CacheClient canary = CacheClient.startWithoutReceiving(config(buildNumber))) {
      List<Publication> publications = new ArrayList<>();
      for (int routine = 0; routine < routines; routine++) {
        publications.add(publish(canary, routine, routines - routine));
      }
      for (Publication publication : publications) {
        requireSaved(publication, canary);
      }
    }
    Thread.sleep(SETTLE_MS);
  }

  static void requireSaved(Publication publication, CacheClient client)
      throws InterruptedException {
    Publication.State state = publication.await(PATIENCE_MS);
    if (state != Publication.State.SAVED) {
      throw new LabException("a publish is " + state + ": " + client.counters().problem());
    }
  }

  double peakNodeMb() {
    return IntStream.range(0, nodes.count())
        .filter(nodes::isRunning)
        .mapToDouble(nodes::peakResidentMb)
        .max()
        .orElse(Double.NaN);
  }
}
