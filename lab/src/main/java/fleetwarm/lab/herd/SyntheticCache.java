package fleetwarm.lab.herd;

import fleetwarm.client.Address;
import fleetwarm.client.CacheClient;
import fleetwarm.client.Counters;
import fleetwarm.client.Publication;
import fleetwarm.client.Receiver;
import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.codec.ByteWriter;
import fleetwarm.lab.support.LabException;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.NodeStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** A running cache, and the clients that save and read made-up builds in it. */
class SyntheticCache {
  static final int PATIENCE_MS = 120_000;

  /** A client refuses publishes once far more are queued. */
  private static final int MOST_QUEUED = 4_096;

  final List<Address> addresses;
  final FleetKey key;
  final SyntheticBuild build;

  SyntheticCache(String addresses, Path keyFile, SyntheticBuild.Shape shape) throws IOException {
    this.addresses = Address.parseList(addresses);
    key = FleetKey.read(keyFile);
    build = new SyntheticBuild(shape);
  }

  /** A fingerprint for each number. */
  static Hash fingerprint(int build) {
    return Hash.of(new ByteWriter().unsigned(build).toByteArray());
  }

  CacheClient.Config config(int buildNumber) {
    return new CacheClient.Config(addresses, key, fingerprint(buildNumber), "");
  }

  Publication publish(CacheClient client, int routine, long hotness) {
    return client.publish(
        SyntheticBuild.name(routine), hotness, build.code(routine), build.parts(routine));
  }

  /** Saves the first routines of a build, as a canary does. */
  void save(int buildNumber, int routines) throws InterruptedException {
    try (CacheClient canary = CacheClient.startWithoutReceiving(config(buildNumber))) {
      Queue<Publication> queued = new ArrayDeque<>();
      for (int routine = 0; routine < routines; routine++) {
        queued.add(publish(canary, routine, routines - routine));
        while (queued.size() > (routine == routines - 1 ? 0 : MOST_QUEUED)) {
          requireSaved(queued.remove(), canary);
        }
      }
    }
  }

  /** Starts a real client, and fails unless its pack has so many routines. */
  static Counters boot(CacheClient.Config config, int routines) throws InterruptedException {
    CountDownLatch whole = new CountDownLatch(1);
    BitSet got = new BitSet();
    Receiver receiver =
        batch -> {
          batch.forEach(entry -> got.set(SyntheticBuild.number(entry.routine())));
          if (got.nextClearBit(0) >= routines) {
            whole.countDown();
          }
        };
    try (CacheClient client = CacheClient.start(config, receiver)) {
      if (!whole.await(PATIENCE_MS, TimeUnit.MILLISECONDS)) {
        throw new LabException("a pack did not come whole: " + client.counters().problem());
      }
      return client.counters();
    }
  }

  CacheAdmin admin() {
    return new CacheAdmin(addresses, key, Duration.ofMillis(PATIENCE_MS));
  }

  long storedBytes() throws InterruptedException {
    try (CacheAdmin admin = admin()) {
      return admin.status().stream()
          .map(CacheAdmin.NodeAnswer::status)
          .filter(Objects::nonNull)
          .mapToLong(NodeStatus::diskBytes)
          .max()
          .orElse(0);
    }
  }

  static void requireSaved(Publication publication, CacheClient client)
      throws InterruptedException {
    Publication.State state = publication.await(PATIENCE_MS);
    if (state != Publication.State.SAVED) {
      throw new LabException("a publish is " + state + ": " + client.counters().problem());
    }
  }
}
