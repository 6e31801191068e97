import static java.util.stream.Collectors.joining;

import fleetwarm.client.*;
import fleetwarm.client.admin.*;
import fleetwarm.protocol.*;
import java.io.IOException;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;

/** The clients of pins, reseeds, stored packs and upgrades. audit.py has their rules. */
public final class Storm extends Features {
  interface Change {
    void make(CacheAdmin admin, NodeStatus.Build seen) throws Exception;
  }

  Storm(String group, String addresses) {
    super(group, addresses);
  }

  public static void main(String[] args) throws Exception {
    serve(args, Storm::new);
  }

  @Override
  Object obey(String command, String[] w) throws Exception {
    switch (command) {
      case "pinning" -> repeat(() -> pinAWhile(w[0]));
      case "looking" -> repeat(() -> look(any(List.of(w)), random().nextInt(400)));
      case "look" -> look(w[0], 0);
      case "reseeding" -> repeat(() -> reseedAWhile(w[0]));
      case "flooding" -> repeat(() -> flood(w[0]));
      case "reelecting" -> repeat(this::reelect);
      case "release-of" -> { // BUILD ROUTINES BYTES: one more variant of each routine
        return variants(w[0], number(w[1]), number(w[2]));
      }
      case "reseed" -> {
        return change("reseed", w[0], CacheAdmin::reseed);
      }
      case "pack" -> pack(w[0]);
      case "adopt" -> { // FILE, with the lines of Earlier.java
        for (String line : Files.readAllLines(Path.of(w[0]))) {
          String[] word = line.split(" ");
          if (word[0].equals("saved") && word.length == 6)
            saved.add(new Saved(word[4], Hash.parse(word[5])));
        }
      }
      default -> {
        return super.obey(command, w);
      }
    }
    return "done";
  }

  /** Its addresses may be outdated. */
  @Override
  void fetchAWhile(String build) throws Exception {
    try (CacheAdmin admin = CacheAdmin.ofMembers(addresses, key, Duration.ofSeconds(8))) {
      for (double end = now() + 20_000; now() < end && rest(random().nextInt(100)); ) {
        Saved one = random().nextInt(3) == 0 ? null : someSaved();
        if (one == null) fetch(admin, build, zipf(), null);
        else fetch(admin, one.build(), name(one.name()), one.name());
      }
    }
  }

  @Override
  CacheAdmin admin(String build, int seconds) {
    return CacheAdmin.ofMembers(addresses, keyOf(build), Duration.ofSeconds(seconds));
  }

  void look(String build, int afterMs) throws Exception {
    rest(afterMs);
    try (CacheAdmin admin = admin(build, 3)) {
      double began = now();
      NodeStatus.Build seen = merged(confirmedMajority(admin), build).orElse(null);
      if (seen != null) {
        BuildNotes notes = seen.notes();
        int request = notes.repair().request();
        log("look", began, now(), build, seen.epoch(), notes.pinned(), request, notes.revoked());
      }
    }
  }

  /** One try, as the commands make it. */
  boolean change(String verb, String build, Change change) throws Exception {
    try (CacheAdmin admin = admin(build, 3)) {
      double began = now();
      NodeStatus.Build seen = merged(confirmedMajority(admin), build).orElse(null);
      if (seen == null || seen.bytes() == 0) return false;
      boolean isDone = true;
      try {
        change.make(admin, seen);
      } catch (IOException e) {
        isDone = false;
      }
      int request = seen.notes().repair().request();
      log("change", began, now(), verb, build, seen.epoch(), request, isDone);
      return isDone;
    }
  }

  /** Others try to retire the build all the while. */
  void pinAWhile(String build) throws Exception {
    if (!rest(random().nextInt(5_000))) return;
    change("pin", build, CacheAdmin::pin);
    if (!rest(random().nextInt(6_000))) return;
    change(
        "unpin",
        build,
        (admin, seen) -> {
          List<NodeStatus> statuses = confirmedMajority(admin);
          if (statuses.isEmpty()) throw new IOException("no majority");
          admin.unpin(seen, statuses.get(0).member().cluster());
        });
  }

  void reseedAWhile(String build) throws Exception {
    if (rest(random().nextInt(2_000, 10_000))) change("reseed", build, CacheAdmin::reseed);
  }

  /** Faster than the nodes let publishes in, to a build whose pack they store. Then it goes. */
  void flood(String build) throws Exception {
    if (!rest(random().nextInt(10_000))) return;
    try (CacheClient client = CacheClient.startWithoutReceiving(config(build, "", keyOf(build)))) {
      publish(client, build, 200, "*", 40_000, 60_000);
    }
    rest(random().nextInt(35_000));
    while (rest(1_000) && retire(build).equals("failed")) {}
  }

  String variants(String build, int routines, int size) throws Exception {
    try (CacheClient client = CacheClient.startWithoutReceiving(config(build, "", keyOf(build)))) {
      return String.join(" ", publish(client, build, routines, "#", size, 120_000));
    }
  }

  /** A seeded build, a reseed, and the next starts. */
  void reelect() throws Exception {
    String build = "shop/again" + Long.toHexString(random().nextLong());
    List<Candidate> first = new ArrayList<>(), next = new ArrayList<>();
    for (int i = 0; i < 2; i++) stand(build, keyOf(build), first);
    if (await("the-first", () -> !chosen(first).isEmpty())) {
      obey("publish", new String[] {build, "*", "1", "0"});
      first.forEach(seeder -> seeder.candidacy.report(Stance.DONE, 0));
      while (rest(2_000) && !change("reseed", build, CacheAdmin::reseed)) {}
      for (int i = 0; i < 4; i++) stand(build, keyOf(build), next);
      await("after-a-reseed", () -> !chosen(next).isEmpty());
    }
    first.addAll(next);
    first.forEach(each -> each.candidacy.close());
  }

  /** The first address's whole pack, in its order. */
  void pack(String build) {
    Address node = addresses.get(0);
    String id = Long.toHexString(random().nextLong());
    SegmentReader reader = new SegmentReader(hash(build));
    StringJoiner got = new StringJoiner(" ");
    double began = now();
    for (byte[] position = {}; now() < began + 30_000; ) {
      List<Segment> segments = new ArrayList<>();
      var follow = new Request.Follow(hash(build), "", new Cursor(reader.chain(), position), 0);
      if (post(keyOf(build), node, follow, 10_000, segments) instanceof Answer.Segments head) {
        got.add(
            segments.stream()
                .flatMap(segment -> reader.read(segment).stream())
                .filter(entry -> !Note.isNote(entry.routine()))
                .map(Clients::digest)
                .collect(joining(" ")));
        position = head.position();
        if (position.length > 0 && !head.isPartial()) {
          log("poll", began, now(), id, node.port(), build, "boot", got);
          log("pack", began, node.port(), build, got);
          return;
        }
      }
    }
    log("crash", began, "no whole pack of", build, "at", node);
  }
}
