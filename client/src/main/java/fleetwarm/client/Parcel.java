package fleetwarm.client;

import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Note;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Entries to save in one attempt, with all their chunks. It belongs to one thread at a time. */
public final class Parcel {
  /** It stops growing here, so that it is done well within one attempt. */
  private static final int MAX_BYTES = 1 << 20;

  final List<Entry> entries = new ArrayList<>();
  final Map<Hash, Chunk> chunks = new HashMap<>();

  /** Whether no chunk is sent before a node has said that it lacks one. */
  boolean asksFirst;

  /** What an attempt may take beyond the usual. */
  long extraMs;

  private long bytes;

  public static Parcel of(List<Note> notes, CacheClient.Config config) {
    Parcel parcel = new Parcel();
    for (Note note : notes) {
      parcel.add(note.entry(config.fingerprint(), config.cohort()), List.of(note.chunk()));
    }
    return parcel;
  }

  /** Returns whether there was room, which there is unless one entry has passed the limit. */
  boolean addBesideCode(List<Note> notes, CacheClient.Config config) {
    if (bytes > MAX_BYTES) {
      return notes.isEmpty();
    }
    for (Note note : notes) {
      entries.add(note.entry(config.fingerprint(), config.cohort()));
      chunks.put(note.chunk().hash(), note.chunk());
    }
    return true;
  }

  /** Returns whether there was room, which there always is for the first. */
  boolean add(Entry entry, List<Chunk> itsChunks) {
    long size = bytes + entry.encoded().length;
    for (Chunk chunk : itsChunks) {
      size += chunks.containsKey(chunk.hash()) ? 0 : chunk.bytes().length;
    }
    if (size > MAX_BYTES && !entries.isEmpty()) {
      return false;
    }
    bytes = size;
    entries.add(entry);
    for (Chunk chunk : itsChunks) {
      chunks.put(chunk.hash(), chunk);
    }
    return true;
  }
}
