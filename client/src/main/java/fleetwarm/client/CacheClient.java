package fleetwarm.client;

import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Label;
import fleetwarm.protocol.PartChunk;
import fleetwarm.protocol.Received;
import fleetwarm.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * One instance's connection to the cache. It hands the boot pack and then the feed to a {@link
 * Receiver}, and saves what the instance publishes. Any thread may call it. No method but {@link
 * #close} waits for the network, and none fails because of it: the client keeps trying, and the
 * instance carries on meanwhile.
 */
public final class CacheClient implements AutoCloseable {
  /**
   * What a client needs to know.
   *
   * @param addresses all of the cluster's nodes; a publish is saved only if they reach a majority
   * @param fingerprint covers everything that cached code relies on without a claim
   * @param cohort the expected traffic mix, or the empty string; a hint for choosing variants
   */
  public record Config(List<Address> addresses, FleetKey key, Hash fingerprint, String cohort) {
    public Config {
      Label.checkCohort(cohort);
    }
  }

  private final Config config;
  private final long publisherId = ThreadLocalRandom.current().nextLong();
  private final Meters meters;
  private final Inbox inbox;
  private final Follower follower;
  private final Publisher publisher;
  private final VariantFetcher variants;
  private final ChunkPool pool = new ChunkPool();

  private CacheClient(Config config, Receiver receiver, Resolver resolver) {
    Network network = new Network(config.addresses(), config.key(), resolver);
    this.config = config;
    meters = network.meters;
    inbox = new Inbox(receiver, publisherId, meters);
    follower = new Follower(config, network, inbox);
    publisher = new Publisher(config, network);
    variants = new VariantFetcher(config, network, inbox);
  }

  /** Starts to fetch, and returns at once. */
  public static CacheClient start(Config config, Receiver receiver) {
    return start(config, receiver, new Resolver());
  }

  /** A client that only publishes, such as a tool that seeds the cache. */
  public static CacheClient startWithoutReceiving(Config config) {
    return new CacheClient(config, entries -> {}, new Resolver());
  }

  static CacheClient start(Config config, Receiver receiver, Resolver resolver) {
    CacheClient client = new CacheClient(config, receiver, resolver);
    Network.startThread("follower", client.follower);
    return client;
  }

  /**
   * Queues an entry, and tries until it is saved. It is encoded and hashed on the caller's thread,
   * which had best be the compiler's. The caller must not change {@code code} afterwards.
   *
   * @param parts lists of claims; equal lists are stored and sent once, whatever entry has them
   */
  public Publication publish(String routine, long hotness, byte[] code, List<List<byte[]>> parts) {
    List<Chunk> chunks = new ArrayList<>(parts.size() + 1);
    Entry entry;
    try {
      List<Hash> partHashes = new ArrayList<>(parts.size());
      for (List<byte[]> claims : parts) {
        Chunk part = pool.intern(Chunk.of(PartChunk.encode(claims)));
        chunks.add(part);
        partHashes.add(part.hash());
      }
      Chunk codeChunk = Chunk.of(code);
      chunks.add(codeChunk);
      Label label = new Label(config.fingerprint(), routine, config.cohort(), hotness, publisherId);
      entry = Entry.of(label, codeChunk.hash(), partHashes);
    } catch (MalformedException pastALimit) {
      entry = null;
    }
    Publication publication = new Publication(meters, entry, chunks);
    if (entry != null && Outbox.fitsOneRequest(chunks)) {
      publisher.add(publication);
    } else {
      publication.end(Publication.State.REFUSED, 0);
    }
    return publication;
  }

  /** Asks for more variants of a routine than the pack had. New ones go to the receiver. */
  public void requestVariants(String routine) {
    variants.request(routine);
  }

  /** Tells the cache whether an entry could be used here. It ranks variants by a sample of this. */
  public void report(Received entry, boolean installed) {
    if (ThreadLocalRandom.current().nextInt(follower.reportOneIn()) == 0) {
      publisher.report(new Request.Outcome(entry.variant(), installed));
    }
  }

  public Counters counters() {
    return meters.snapshot();
  }

  /**
   * Stops receiving, and tries to save what is queued. It gives up after 200 ms without an answer,
   * and after 5 s in any case.
   */
  @Override
  public void close() {
    inbox.close();
    follower.close();
    variants.close();
    publisher.close();
  }
}
