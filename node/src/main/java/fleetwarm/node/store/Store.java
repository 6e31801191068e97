package fleetwarm.node.store;

import fleetwarm.codec.ByteWriter;
import fleetwarm.node.disk.Disk;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Scope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Changes the disk, by group commit: while one commit is being synced, all changes gather in the
 * next. Its answers include what is not durable yet, so promise nothing before {@link
 * #whenDurable}.
 */
public final class Store {
  private static final byte[] FORMAT_VERSION = {1};

  /** Once its members have changed, which earlier releases must not overlook. */
  private static final byte[] FORMAT_WITH_A_ROSTER = {1, 1};

  private static final int NAMES_PER_RECORD = 1_024;
  private static final long BACKLOG_BYTES = 32 << 20;

  private final Disk disk;
  private final Shelf shelf;
  private final Map<Hash, Holding> builds = new HashMap<>();
  private final Map<String, Long> bytesByOwner = new HashMap<>();
  private final RecentItems recent = new RecentItems();
  private Consumer<Holding> onDrop = build -> {};
  private Commit open = new Commit();
  private @Nullable Commit syncing;
  private long lastSequence;
  private long logEnd;
  private long bytes;

  /** Throws {@link IllegalArgumentException} if the disk has another format version. */
  public Store(Disk disk) {
    this.disk = disk;
    checkFormat();
    shelf = new Shelf(disk);
    for (Holding build : shelf.builds()) {
      builds.put(build.id().fingerprint(), build);
      lastSequence = Math.max(lastSequence, build.lastSequence());
      count(build.id(), build.bytes());
    }
    logEnd = lastSequence;
  }

  private void checkFormat() {
    byte[] version = disk.get(Keys.formatVersion());
    if (version == null) {
      open.batch.put(Keys.formatVersion(), FORMAT_VERSION);
    } else if (!Arrays.equals(version, FORMAT_VERSION)
        && !Arrays.equals(version, FORMAT_WITH_A_ROSTER)) {
      throw new IllegalArgumentException(
          "the data folder has format version "
              + Arrays.toString(version)
              + " and this program reads "
              + Arrays.toString(FORMAT_VERSION)
              + "; run the release that wrote it, or use an empty folder");
    }
  }

  /** Closes the store to releases that know no changes of members. */
  public void requireRosters() {
    open.batch.put(Keys.formatVersion(), FORMAT_WITH_A_ROSTER);
  }

  public Shelf shelf() {
    return shelf;
  }

  /** The number of the last durable record. */
  public long logEnd() {
    return logEnd;
  }

  /** The size of all entries and chunks, before compression. */
  public long bytes() {
    return bytes;
  }

  /** The same for all builds of the service that owns this one. */
  public long serviceBytes(Hash fingerprint) {
    return bytesByOwner.getOrDefault(Scope.ownerOf(fingerprint), 0L);
  }

  /** See {@link Disk#placeId}. */
  public long placeId() {
    return disk.placeId();
  }

  /** See {@link Disk#replacesDamaged}. */
  public boolean replacesDamaged() {
    return disk.replacesDamaged();
  }

  /** See {@link Disk#isStalled}. */
  public boolean isStalled() {
    return disk.isStalled();
  }

  /** See {@link Disk#lacksFiles}. */
  public boolean lacksFiles() {
    return disk.lacksFiles();
  }

  /** Has the next {@link #whenDurable} wait for a new look at the files, changes or not. */
  public void recheck() {
    open.isWanted = true;
  }

  public long freeBytes() {
    return disk.freeBytes();
  }

  public Holding build(Hash fingerprint) {
    Holding build = builds.get(fingerprint);
    return build != null ? build : Holding.empty(new BuildId(fingerprint, 0));
  }

  public boolean isCurrent(BuildId build) {
    return build(build.fingerprint()).id().epoch() == build.epoch();
  }

  public boolean hasEntry(BuildId build, Hash name) {
    return has(new Item(build, true, name));
  }

  public byte @Nullable [] chunk(BuildId build, Hash hash) {
    Item item = new Item(build, false, hash);
    byte[] pending = open.items.get(item);
    pending = pending != null || syncing == null ? pending : syncing.items.get(item);
    return pending != null ? pending : shelf.chunk(build, hash);
  }

  /** The code of one of a publish's entries, from that publish or else from the store. */
  public byte @Nullable [] codeOf(Entry entry, Request.Publish publish) {
    for (Chunk chunk : publish.chunks()) {
      if (chunk.hash().equals(entry.code())) {
        return chunk.bytes();
      }
    }
    return chunk(build(publish.fingerprint()).id(), entry.code());
  }

  /** The distinct chunks that the entries name and the store lacks. */
  public List<Hash> missingChunks(BuildId build, List<Entry> entries) {
    Set<Hash> knownParts = recent.partsOf(build);
    Set<Hash> missing = new LinkedHashSet<>();
    for (Entry entry : entries) {
      if (!has(new Item(build, false, entry.code()))) {
        missing.add(entry.code());
      }
      for (Hash part : entry.parts()) {
        if (!knownParts.contains(part) && !missing.contains(part)) {
          (has(new Item(build, false, part)) ? knownParts : missing).add(part);
        }
      }
    }
    return new ArrayList<>(missing);
  }

  private boolean has(Item item) {
    if (recent.isAbsent(item)) {
      return false;
    } else if (recent.contains(item)
        || open.items.containsKey(item)
        || (syncing != null && syncing.items.containsKey(item))) {
      return true;
    }
    boolean onDisk = disk.contains(item.key());
    if (onDisk) {
      recent.add(item);
    } else {
      recent.noteAbsent(item);
    }
    return onDisk;
  }

  /** The build must be current. */
  public void putChunk(BuildId build, Chunk chunk) {
    Item item = new Item(build, false, chunk.hash());
    if (!has(item)) {
      put(item, chunk.bytes());
    }
  }

  /** The build must be current, and no chunk of the entries missing. */
  public void putEntries(BuildId build, List<Entry> entries) {
    List<Hash> names = putNew(build, entries);
    if (!names.isEmpty()) {
      open.namesOf(build).addAll(names);
    }
  }

  /**
   * The same, but those that are new share no record with others. {@code onLogged} gets the number
   * of each such record, before it is durable.
   */
  public void putApart(BuildId build, List<Entry> entries, LongConsumer onLogged) {
    List<Hash> names = putNew(build, entries);
    if (!names.isEmpty()) {
      open.apart.add(new Commit.Apart(build, names, onLogged));
    }
  }

  private List<Hash> putNew(BuildId build, List<Entry> entries) {
    List<Hash> names = new ArrayList<>();
    for (Entry entry : entries) {
      Item item = new Item(build, true, entry.name());
      if (!has(item)) {
        Listing listing = Listing.of(entry, build(build.fingerprint()).entries());
        open.batch.put(Keys.listing(build, entry.label().routine(), item.hash()), listing.encode());
        put(item, entry.encoded());
        names.add(entry.name());
      }
    }
    return names;
  }

  private void put(Item item, byte[] value) {
    open.batch.put(item.key(), value);
    open.items.put(item, value);
    recent.notePut(item);
    open.namesOf(item.build());
    Hash fingerprint = item.build().fingerprint();
    // No retire frees what the nodes keep of retires, so no quota counts it.
    int size = StandIns.isABook(fingerprint) ? 0 : value.length;
    builds.put(fingerprint, build(fingerprint).plus(item.isEntry() ? 1 : 0, size));
    count(item.build(), size);
  }

  private void count(BuildId build, long moreBytes) {
    bytes += moreBytes;
    bytesByOwner.merge(Scope.ownerOf(build.fingerprint()), moreBytes, Long::sum);
  }

  /** The listener can still read the build, and what it writes goes into the commit of the drop. */
  public void onDrop(Consumer<Holding> listener) {
    onDrop = listener;
  }

  /** Drops all that the build has in a lower epoch, except its revocation. */
  public void raiseEpoch(BuildId next) {
    Holding old = build(next.fingerprint());
    if (next.epoch() <= old.id().epoch()) {
      return;
    }
    List<Note> kept = LastingRevocations.outlasting(old.id(), next, this);
    onDrop.accept(old);
    // No record may outlast its entries: a peer would ask for them for ever.
    shelf.sequences(old.id()).forEach(this::deleteRecord);
    if (syncing != null) {
      syncing.records.forEach(
          (sequence, build) -> {
            if (build.equals(old.id())) {
              deleteRecord(sequence);
            }
          });
    }
    open.batch.deleteRange(Keys.startOf(old.id()), Keys.startOf(next));
    open.names.remove(old.id());
    open.namesOf(next);
    builds.put(next.fingerprint(), Holding.empty(next));
    count(next, -old.bytes());
    kept.forEach(note -> putNote(next, note));
  }

  void putNote(BuildId build, Note note) {
    putChunk(build, note.chunk());
    putEntries(build, List.of(note.entry(build.fingerprint(), "")));
  }

  private void deleteRecord(long sequence) {
    open.batch.delete(Keys.log(sequence));
  }

  /** Keeps a value of this node's own, which is not replicated. */
  public void writeNote(String name, byte[] value) {
    open.ownNotes.put(name, value);
  }

  /** Keeps a value of this node's own until the build is retired. */
  public void writeNote(BuildId build, String name, byte[] value) {
    if (isCurrent(build)) {
      open.batch.put(Keys.note(build, name), value);
      open.notes.computeIfAbsent(build, first -> new HashSet<>()).add(name);
    }
  }

  /** The names of a build's notes that start so: all, or at least {@code enough} of them. */
  public Set<String> noteNames(BuildId build, String start, int enough) {
    Set<String> names = new HashSet<>(open.notes.getOrDefault(build, Set.of()));
    if (syncing != null) {
      names.addAll(syncing.notes.getOrDefault(build, Set.of()));
    }
    names.removeIf(name -> !name.startsWith(start));
    byte[] prefix = Keys.note(build, start);
    disk.scan(
        prefix,
        prefix,
        (key, value) -> {
          names.add(Keys.nameOfNote(build, key));
          return names.size() < enough;
        });
    return names;
  }

  /** Whether the disk could take so much more, beside what is on its way there. */
  public boolean hasRoomFor(long moreBytes) {
    return disk.hasRoomFor(
        moreBytes + open.batch.bytes() + (syncing == null ? 0 : syncing.batch.bytes()));
  }

  /** Whether changes are coming faster than the disk takes them. */
  public boolean isBacklogged() {
    return open.batch.bytes() > BACKLOG_BYTES;
  }

  /** Runs the action once the store can take more, which may be at once. */
  public void whenRoom(Runnable action) {
    if (isBacklogged()) {
      whenDurable(action);
    } else {
      action.run();
    }
  }

  /** Runs the action once all changes so far are durable, which may be at once. */
  public void whenDurable(Runnable action) {
    if (!open.isEmpty()) {
      open.waiters.add(action);
      flush();
    } else if (syncing != null) {
      syncing.waiters.add(action);
    } else {
      action.run();
    }
  }

  /** Starts a commit, unless one is running or nothing has changed. */
  public void flush() {
    if (syncing != null || open.isEmpty()) {
      return;
    }
    Commit commit = open;
    open = new Commit();
    syncing = commit;
    commit.ownNotes.forEach((name, value) -> commit.batch.put(Keys.note(name), value));
    List<Holding> changed = new ArrayList<>();
    commit.names.forEach((build, names) -> changed.add(log(commit, build, names)));
    disk.commit(commit.batch, () -> onDurable(commit, changed));
  }

  /** Logs what a commit adds to a build: at least one record, which carries the epoch. */
  private Holding log(Commit commit, BuildId id, List<Hash> names) {
    long before = lastSequence;
    for (Commit.Apart apart : commit.apart) {
      if (apart.build().equals(id)) {
        logNames(commit, id, apart.names(), apart.onLogged());
      }
    }
    logNames(commit, id, names, sequence -> {});
    if (lastSequence == before) {
      logRecord(commit, new LogRecord(id, List.of()));
    }
    Holding build = build(id.fingerprint()).loggedAt(lastSequence);
    builds.put(id.fingerprint(), build);
    ByteWriter summary = new ByteWriter();
    build.write(summary);
    commit.batch.put(Keys.build(id.fingerprint()), summary.toByteArray());
    return build;
  }

  private void logNames(Commit commit, BuildId id, List<Hash> names, LongConsumer onLogged) {
    for (int from = 0; from < names.size(); from += NAMES_PER_RECORD) {
      int to = Math.min(names.size(), from + NAMES_PER_RECORD);
      logRecord(commit, new LogRecord(id, names.subList(from, to)));
      onLogged.accept(lastSequence);
    }
  }

  private void logRecord(Commit commit, LogRecord record) {
    ByteWriter out = new ByteWriter();
    record.write(out);
    commit.batch.put(Keys.log(++lastSequence), out.toByteArray());
    commit.batch.put(Keys.record(record.build(), lastSequence), new byte[0]);
    commit.records.put(lastSequence, record.build());
  }

  private void onDurable(Commit commit, List<Holding> changed) {
    logEnd = lastSequence;
    changed.forEach(shelf::show);
    commit.items.keySet().forEach(recent::add);
    // Waiters that are added meanwhile run in this loop too, so that all keep their order.
    for (int i = 0; i < commit.waiters.size(); i++) {
      commit.waiters.get(i).run();
    }
    syncing = null;
    if (!open.waiters.isEmpty()) {
      flush();
    }
  }
}
