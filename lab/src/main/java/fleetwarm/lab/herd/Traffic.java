package fleetwarm.lab.herd;

import fleetwarm.client.Address;
import fleetwarm.client.CacheClient;
import fleetwarm.client.Publication;
import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.lab.support.LabException;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Sealer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.IntUnaryOperator;

/** What a company's seeders and starting instances send, and how long each answer took. */
final class Traffic {
  /** The builds that gain an entry now and then: the most followed one, and a quiet one. */
  static final int POPULAR = 0;

  /** The number of the first of those entries, above all that a build was filled with. */
  static final int FIRST_PROBE = 20_000;

  private static final int PROBE_INTERVAL_MS = 250;

  private final Stage stage;
  private final int builds;
  private final IntUnaryOperator routinesOf;
  private final Delays seederSaves = new Delays();
  private final Delays probeSaves = new Delays();
  private final Delays freshFetches = new Delays();
  private final Delays oldFetches = new Delays();
  private final Delays downloads = new Delays();
  final Arrivals arrivals = new Arrivals();
  private int probes;

  Traffic(Stage stage, int builds, IntUnaryOperator routinesOf) {
    this.stage = stage;
    this.builds = builds;
    this.routinesOf = routinesOf;
  }

  static int quietOf(int builds) {
    return builds - 1;
  }

  /** How many entries each of the two builds has gained. */
  int probes() {
    return probes;
  }

  void seed(int build, int routines, int rate) throws InterruptedException {
    try (CacheClient seeder = CacheClient.startWithoutReceiving(stage.config(build))) {
      List<Publication> publications = new ArrayList<>();
      long startMs = System.currentTimeMillis();
      for (int routine = 0; routine < routines; routine++) {
        Thread.sleep(Math.max(0, startMs + routine * 1_000L / rate - System.currentTimeMillis()));
        publications.add(stage.publish(seeder, routine, System.currentTimeMillis()));
      }
      for (int routine = 0; routine < routines; routine++) {
        Publication publication = publications.get(routine);
        Stage.requireSaved(publication, seeder);
        noteSave(build, routine, publication, seederSaves);
      }
    }
  }

  /** Each probe has a thread, so that a slow answer hides no later one. */
  void probe(long forMs) throws InterruptedException, ExecutionException {
    probes = (int) (forMs / PROBE_INTERVAL_MS);
    int quiet = quietOf(builds);
    try (CacheClient toPopular = CacheClient.startWithoutReceiving(stage.config(POPULAR));
        CacheClient toQuiet = CacheClient.startWithoutReceiving(stage.config(quiet))) {
      Parallel.run(
          probes,
          probe -> {
            Thread.sleep((long) probe * PROBE_INTERVAL_MS);
            Publication first = publishProbe(toPopular, probe);
            Publication second = publishProbe(toQuiet, probe);
            Stage.requireSaved(first, toPopular);
            Stage.requireSaved(second, toQuiet);
            noteSave(POPULAR, FIRST_PROBE + probe, first, probeSaves);
            noteSave(quiet, FIRST_PROBE + probe, second, probeSaves);
            fetch(quiet, FIRST_PROBE + probe, freshFetches);
            Random random = new Random(probe);
            int build = random.nextInt(builds);
            fetch(build, random.nextInt(routinesOf.applyAsInt(build)), oldFetches);
          });
    }
  }

  private void noteSave(int build, int routine, Publication publication, Delays delays) {
    delays.add(publication.elapsedNs() / 1_000_000, 1);
    arrivals.saved(build, routine, publication.elapsedNs() / 1_000_000);
  }

  private Publication publishProbe(CacheClient client, int probe) {
    return stage.publish(client, FIRST_PROBE + probe, System.currentTimeMillis());
  }

  private void fetch(int build, int routine, Delays delays)
      throws IOException, InterruptedException {
    long startMs = System.currentTimeMillis();
    try (CacheAdmin admin = stage.admin()) {
      Answer.Found found = admin.fetch(Stage.fingerprint(build), SyntheticBuild.name(routine), "");
      delays.add(System.currentTimeMillis() - startMs, 1);
      Hash code = Hash.of(stage.build.code(routine));
      if (found.entries().stream().noneMatch(entry -> entry.code().equals(code))) {
        throw new LabException("a fetch lacked the saved routine " + routine + " of " + build);
      }
    }
  }

  /** Light clients fetch the pack of the most followed build. */
  void herd(int clients, List<Address> nodes) {
    Sealer sealer = new Sealer(stage.key);
    long startMs = System.currentTimeMillis();
    List<CompletableFuture<?>> all = new ArrayList<>();
    for (int i = 0; i < clients; i++) {
      all.add(
          download(sealer, nodes, i, nodes.size())
              .thenRun(() -> downloads.add(System.currentTimeMillis() - startMs, 1)));
    }
    all.forEach(CompletableFuture::join);
  }

  /** Like a real client, it turns to the next node when one fails. */
  private static CompletableFuture<Long> download(
      Sealer sealer, List<Address> nodes, int node, int tries) {
    return Downloads.boot(sealer, nodes.get(node % nodes.size()), piece -> {})
        .exceptionallyCompose(
            failure ->
                tries > 1
                    ? download(sealer, nodes, node + 1, tries - 1)
                    : CompletableFuture.failedFuture(failure));
  }

  void print() {
    Delays.printHeading();
    seederSaves.print("save, seeder");
    probeSaves.print("save, other build");
    freshFetches.print("fetch, just saved");
    oldFetches.print("fetch, any build");
    downloads.print("herd's first answer");
  }
}
