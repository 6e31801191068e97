package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** The kinds of field that several formats of this package have. */
final class Fields {
  private Fields() {}

  static boolean readFlag(ByteReader in) {
    return in.below(2) == 1;
  }

  static void writeFlag(ByteWriter out, boolean flag) {
    out.u8(flag ? 1 : 0);
  }

  static int readInt(ByteReader in) {
    return in.below(Integer.MAX_VALUE);
  }

  static String readCohort(ByteReader in) {
    String cohort = in.string();
    Label.checkCohort(cohort);
    return cohort;
  }

  static byte[] readPosition(ByteReader in) {
    return in.raw(in.below(Limits.POSITION_BYTES + 1));
  }

  static List<Hash> readHashes(ByteReader in, int limit) {
    int count = Limits.check("a count of hashes", in.count(), limit);
    List<Hash> hashes = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      hashes.add(Hash.read(in));
    }
    return hashes;
  }

  static void writeHashes(ByteWriter out, List<Hash> hashes) {
    out.unsigned(hashes.size());
    for (Hash hash : hashes) {
      hash.write(out);
    }
  }

  static List<Entry> readEntries(ByteReader in) {
    int count = Limits.check("a count of entries", in.count(), Limits.MESSAGE_ENTRIES);
    List<Entry> entries = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      entries.add(Entry.decode(in.bytes()));
    }
    return entries;
  }

  static void writeEntries(ByteWriter out, List<Entry> entries) {
    out.unsigned(entries.size());
    for (Entry entry : entries) {
      out.bytes(entry.encoded());
    }
  }

  static List<Chunk> readChunks(ByteReader in) {
    int count = Limits.check("a count of chunks", in.count(), Limits.MESSAGE_CHUNKS);
    List<Chunk> chunks = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      chunks.add(Chunk.of(in.bytes()));
    }
    return chunks;
  }

  static void writeChunks(ByteWriter out, List<Chunk> chunks) {
    out.unsigned(chunks.size());
    for (Chunk chunk : chunks) {
      out.bytes(chunk.bytes());
    }
  }
}
