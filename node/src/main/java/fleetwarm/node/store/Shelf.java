package fleetwarm.node.store;

import fleetwarm.codec.ByteReader;
import fleetwarm.node.disk.Disk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads what is durable, on any thread. An entry's chunks are always there with it, but a build can
 * be retired between two reads.
 */
public final class Shelf {
  /** Records of the log up to number {@code end}; {@code isLast} if it goes no further. */
  public record Page(List<LogRecord> records, long end, boolean isLast) {}

  private static final int MAX_LISTINGS = 16_384;

  private final Disk disk;
  private final Map<Hash, Holding> builds = new ConcurrentHashMap<>();
  private final NavigableMap<Long, Holding> byLastRecord = new TreeMap<>();

  Shelf(Disk disk) {
    this.disk = disk;
    disk.scan(
        Keys.builds(),
        Keys.builds(),
        (key, value) -> {
          show(Holding.read(new ByteReader(value)));
          return true;
        });
  }

  synchronized void show(Holding build) {
    Holding before = builds.put(build.id().fingerprint(), build);
    if (before != null) {
      byLastRecord.remove(before.lastSequence(), before);
    }
    byLastRecord.put(build.lastSequence(), build);
  }

  /** The builds whose last record of the log comes after this one, in that order. */
  public synchronized List<Holding> loggedAfter(long sequence) {
    return List.copyOf(byLastRecord.tailMap(sequence, false).values());
  }

  /** So many builds that have changed last, the latest first. */
  public synchronized List<Holding> loggedLast(int count) {
    return byLastRecord.descendingMap().values().stream().limit(count).toList();
  }

  /** A build that nobody has published or retired is empty, in epoch 0. */
  public Holding build(Hash fingerprint) {
    Holding build = builds.get(fingerprint);
    return build != null ? build : Holding.empty(new BuildId(fingerprint, 0));
  }

  public Collection<Holding> builds() {
    return List.copyOf(builds.values());
  }

  public byte @Nullable [] entryBytes(BuildId build, Hash name) {
    return disk.get(Keys.entry(build, name));
  }

  public @Nullable Entry entry(BuildId build, Hash name) {
    byte[] bytes = entryBytes(build, name);
    return bytes == null ? null : Entry.decode(bytes);
  }

  public byte @Nullable [] chunk(BuildId build, Hash hash) {
    return disk.get(Keys.chunk(build, hash));
  }

  public byte @Nullable [] note(String name) {
    return disk.get(Keys.note(name));
  }

  public byte @Nullable [] note(BuildId build, String name) {
    return disk.get(Keys.note(build, name));
  }

  /** Reads the records after one, until they hold about {@code maxNames} names. */
  public Page readLog(long after, int maxNames) {
    class Reading {
      long end = after;
      int size;
    }
    Reading reading = new Reading();
    List<LogRecord> records = new ArrayList<>();
    disk.scan(
        Keys.log(),
        Keys.log(after + 1),
        (key, value) -> {
          LogRecord record = LogRecord.read(new ByteReader(value));
          records.add(record);
          reading.end = Keys.sequenceOf(key);
          reading.size += 1 + record.names().size();
          return reading.size < maxNames;
        });
    return new Page(records, reading.end, reading.size < maxNames);
  }

  /** The numbers of the first {@code limit} records of a build after one, up to {@code end}. */
  public List<Long> sequences(BuildId build, long after, long end, int limit) {
    List<Long> sequences = new ArrayList<>();
    disk.scan(
        Keys.records(build),
        Keys.record(build, after + 1),
        (key, value) ->
            Keys.sequenceOf(key) <= end
                && sequences.add(Keys.sequenceOf(key))
                && sequences.size() < limit);
    return sequences;
  }

  /** The names in one record; none if its build has been retired. */
  public List<Hash> namesAt(long sequence) {
    byte[] record = disk.get(Keys.log(sequence));
    return record == null ? List.of() : LogRecord.read(new ByteReader(record)).names();
  }

  /** The names of all of a build's entries. */
  public List<Hash> names(BuildId build) {
    List<Hash> names = new ArrayList<>();
    for (long sequence : sequences(build)) {
      names.addAll(namesAt(sequence));
    }
    return names;
  }

  List<Long> sequences(BuildId build) {
    return sequences(build, 0, Long.MAX_VALUE, Integer.MAX_VALUE);
  }

  /** Of a routine with very many entries, only the latest are listed, here and below. */
  public List<Listing> listings(BuildId build, String routine) {
    List<Listing> listings = new ArrayList<>();
    byte[] prefix = Keys.listings(build, routine);
    disk.scan(prefix, prefix, (key, value) -> collect(listings, Listing.decode(key, value)));
    return listings;
  }

  /**
   * Those of the routines that have entries. One look at the disk rules out a whole run of them.
   */
  public Set<String> listed(BuildId build, List<String> routines) {
    NavigableMap<byte[], String> left = new TreeMap<>(Arrays::compareUnsigned);
    routines.forEach(routine -> left.put(Keys.listings(build, routine), routine));
    Set<String> found = new HashSet<>();
    while (!left.isEmpty()) {
      byte[] key = firstListing(build, left.firstKey());
      if (key == null) {
        break;
      }
      byte[] prefix = Arrays.copyOf(key, key.length - Hash.BYTES);
      String routine = left.get(prefix);
      if (routine != null) {
        found.add(routine);
      }
      left.headMap(prefix, true).clear();
    }
    return found;
  }

  /** Whether the disk has an entry of it. A retire empties the disk before {@link #build} tells. */
  public boolean hasEntries(BuildId build) {
    return firstListing(build, Keys.listings(build)) != null;
  }

  private byte @Nullable [] firstListing(BuildId build, byte[] from) {
    byte[][] found = new byte[1][];
    disk.scan(
        Keys.listings(build),
        from,
        (key, value) -> {
          found[0] = key;
          return false;
        });
    return found[0];
  }

  /** Hands over the listings of one routine after another, in the same order on every node. */
  public void forEachRoutine(BuildId build, Consumer<List<Listing>> action) {
    class Routine {
      byte[] prefix = new byte[0];
      final List<Listing> listings = new ArrayList<>();

      void end() {
        if (!listings.isEmpty()) {
          action.accept(List.copyOf(listings));
          listings.clear();
        }
      }
    }
    Routine routine = new Routine();
    disk.scan(
        Keys.listings(build),
        Keys.listings(build),
        (key, value) -> {
          byte[] prefix = Arrays.copyOf(key, key.length - Hash.BYTES);
          if (!Arrays.equals(prefix, routine.prefix)) {
            routine.end();
            routine.prefix = prefix;
          }
          return collect(routine.listings, Listing.decode(key, value));
        });
    routine.end();
  }

  private static boolean collect(List<Listing> listings, Listing next) {
    if (listings.size() == MAX_LISTINGS) {
      listings.sort(Comparator.comparingLong(Listing::arrival));
      listings.subList(0, MAX_LISTINGS / 2).clear();
    }
    return listings.add(next);
  }
}
