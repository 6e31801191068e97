package fleetwarm.node.sim;

import static fleetwarm.node.sim.Promises.check;
import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.client.PublishAttempt;
import fleetwarm.client.admin.RetireAttempt;
import fleetwarm.codec.ByteReader;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Label;
import fleetwarm.protocol.PartChunk;
import fleetwarm.protocol.Received;
import fleetwarm.protocol.Request;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Publishes and retires one build through the services, and knows what followers must get. */
final class SimCanary {
  static final Hash BUILD = Hash.of(new byte[] {7});
  static final long RETIRE_MS = 4_000;
  static final List<String> COHORTS = List.of("a", "a", "b", "c");

  /** An entry as it was published. Its code is its number. */
  record Made(long epoch, String routine, List<String> claims) {}

  final List<Made> saved = new ArrayList<>();

  /** The last epoch that every member has acknowledged. */
  long retiredTo;

  /** Once set, no request is lost, and a retire repeats its steps as often as the real tool. */
  boolean isCalm;

  private long epoch;

  /** Made before some retire came to its vote. */
  private final Set<Made> doomed = Collections.newSetFromMap(new IdentityHashMap<>());

  private final World world;
  private final int members;
  private final Supplier<List<SimService>> services;
  private final List<Made> made = new ArrayList<>();

  SimCanary(World world, int members, Supplier<List<SimService>> services) {
    this.world = world;
    this.members = members;
    this.services = services;
  }

  /** Publishes a few entries, mostly of new routines. */
  void publish() {
    Map<Hash, Chunk> chunks = new HashMap<>();
    List<Entry> entries = new ArrayList<>();
    int first = made.size();
    for (long left = world.skewed(8); left >= 0; left--) {
      entries.add(make(chunks));
    }
    List<Made> batch = List.copyOf(made.subList(first, made.size()));
    PublishAttempt attempt = new PublishAttempt(entries, chunks, members, epoch);
    sendToAll(
        new Request.Publish(BUILD, epoch, entries, List.copyOf(chunks.values())),
        answer -> {
          boolean wasSaved = attempt.state() == PublishAttempt.State.SAVED;
          attempt.answered(0, answer);
          epoch = Math.max(epoch, attempt.epoch());
          if (!wasSaved && attempt.state() == PublishAttempt.State.SAVED) {
            saved.addAll(batch);
          }
        });
  }

  private Entry make(Map<Hash, Chunk> chunks) {
    int number = made.size();
    String routine = epoch + " r" + (world.chance(0.75) ? number : world.random.nextInt(3));
    List<String> claims = new ArrayList<>();
    List<Hash> parts = new ArrayList<>();
    for (int part = world.random.nextInt(3); part > 0; part--) {
      List<String> its = List.of("shared " + world.random.nextInt(9), "own " + part + number % 20);
      claims.addAll(its);
      parts.add(keep(PartChunk.encode(its.stream().map(c -> c.getBytes(UTF_8)).toList()), chunks));
    }
    made.add(new Made(epoch, routine, claims));
    Label label = new Label(BUILD, routine, world.anyOf(COHORTS), world.random.nextInt(99), 1);
    return Entry.of(label, keep(String.valueOf(number).getBytes(UTF_8), chunks), parts);
  }

  private static Hash keep(byte[] bytes, Map<Hash, Chunk> chunks) {
    Chunk chunk = Chunk.of(bytes);
    chunks.put(chunk.hash(), chunk);
    return chunk.hash();
  }

  SimRetirer retire() {
    SimRetirer retirer = new SimRetirer(world, BUILD, this::sendToAll);
    retirer.onVote = () -> doomed.addAll(made);
    retirer.onOutcome =
        state -> {
          if (state == RetireAttempt.State.RETIRED) {
            retiredTo = Math.max(retiredTo, retirer.attempt.epoch() + 1);
            epoch = Math.max(epoch, retiredTo);
          }
        };
    if (isCalm) {
      retirer.repeatMs = 25;
    }
    retirer.start(RETIRE_MS);
    return retirer;
  }

  /** Whether no retire can have dropped it. */
  boolean owes(Made entry) {
    return !doomed.contains(entry);
  }

  void sendToAll(Request request, Consumer<Answer> hear) {
    for (SimService to : services.get()) {
      SimReply reply = new SimReply((answer, none) -> hear.accept(answer));
      if (world.chance(0.9) || isCalm) {
        to.node.after(world.skewed(50), () -> to.service.handle(request, reply));
      }
    }
  }

  /** Checks that an entry has arrived with the very claims that it was published with. */
  Made recognize(Received entry) {
    Made original = made.get(Integer.parseInt(text(entry.code())));
    List<String> claims = new ArrayList<>();
    for (int part : entry.parts()) {
      for (int claim : entry.catalog().part(part)) {
        claims.add(text(entry.catalog().claim(claim)));
      }
    }
    check(
        original.equals(new Made(original.epoch(), entry.routine(), claims)),
        () -> original + " has arrived with " + claims);
    return original;
  }

  private static String text(ByteReader in) {
    return new String(in.raw(in.remaining()), UTF_8);
  }
}
