package fleetwarm.protocol;

import static fleetwarm.protocol.Samples.BUILD;
import static fleetwarm.protocol.Samples.OTHER_BUILD;
import static fleetwarm.protocol.Samples.text;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import fleetwarm.codec.MalformedException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import org.junit.jupiter.api.Test;

class SegmentTest {
  private final Samples samples = new Samples();
  private final SegmentWriter writer = new SegmentWriter(BUILD);
  private final SegmentReader reader = new SegmentReader(BUILD);

  @Test
  void read_sharedClaimsAndParts_standOnce() {
    List<Received> entries =
        read(
            write(
                writer,
                samples.entry("f", "code f", "a,ab,abc", "b"),
                samples.entry("g", "code g", "b", "abc,a")));

    assertThat(text(entries.get(0))).containsExactly("f", "code f", "a,ab,abc", "b");
    assertThat(text(entries.get(1))).containsExactly("g", "code g", "b", "abc,a");
    assertThat(entries.get(0).catalog().claimCount()).isEqualTo(4);
    assertThat(entries.get(0).catalog().partCount()).isEqualTo(3);
  }

  @Test
  void read_uncompressedAroundTheEndOfABlock_isWhole() {
    for (int length = 2 * 0xffff - 200; length <= 2 * 0xffff; length++) {
      String code = "x".repeat(length);
      SegmentWriter plain = new SegmentWriter(BUILD, Deflater.NO_COMPRESSION);

      assertThat(text(read(write(plain, samples.entry("f", code, "a"))).get(0)))
          .containsExactly("f", code, "a");
    }
  }

  @Test
  void read_feedAfterPack_continuesTheCatalog() {
    Received first = read(write(writer, samples.entry("f", "1", "a,b"))).get(0);
    Received later = read(write(writer, samples.entry("g", "2", "a,b", "b,c"))).get(0);

    assertThat(later.catalog()).isSameAs(first.catalog());
    assertThat(later.catalog().claimCount()).isEqualTo(3);
    assertThat(text(later)).containsExactly("g", "2", "a,b", "b,c");
  }

  @Test
  void read_startOfAnotherChain_leavesEarlierEntriesIntact() {
    Received first = read(write(writer, samples.entry("f", "1", "a"))).get(0);
    Received later = read(write(new SegmentWriter(BUILD), samples.entry("g", "2", "z"))).get(0);

    assertThat(text(first)).containsExactly("f", "1", "a");
    assertThat(text(later)).containsExactly("g", "2", "z");
  }

  @Test
  void read_chainsThatOverlapAtRandom_shareOneCatalogWithinItsBudget() {
    Random random = new Random(1);
    for (long budget : new long[] {Long.MAX_VALUE, 8_000}) {
      Catalog catalog = new Catalog();
      List<SegmentWriter> writers =
          Stream.generate(() -> new SegmentWriter(BUILD)).limit(3).toList();
      List<SegmentReader> readers =
          Stream.generate(() -> new SegmentReader(BUILD, catalog, budget)).limit(3).toList();
      Map<Received, List<String>> expected = new HashMap<>();
      Set<String> claims = new HashSet<>();
      for (int i = 0; i < 600; i++) {
        int chain = i < 20 ? 0 : random.nextInt(3);
        List<String> pair = List.of("c" + random.nextInt(200), "c" + random.nextInt(3));
        String part = String.join(",", pair);
        claims.addAll(pair);
        for (Segment segment : write(writers.get(chain), samples.entry("r" + i, "1", part))) {
          for (Received entry : readers.get(chain).read(segment)) {
            expected.put(entry, List.of("r" + i, "1", part));
          }
        }
      }

      expected.forEach((entry, fields) -> assertThat(text(entry)).isEqualTo(fields));
      long left = readers.stream().mapToLong(each -> (long) each.takeLeft().size()).sum();
      assertThat(expected.size() + left).isEqualTo(600);
      assertThat(catalog.heldBytes()).isLessThanOrEqualTo(budget);
      assertThat(left == 0).isEqualTo(budget == Long.MAX_VALUE);
      assertThat(catalog.claimCount() == claims.size()).isEqualTo(budget == Long.MAX_VALUE);
    }
  }

  @Test
  void read_segmentOfAnotherChain_isRefused() {
    SegmentWriter other = new SegmentWriter(BUILD);
    write(other, samples.entry("f", "1", "z"));
    read(write(writer, samples.entry("f", "1", "a")));

    List<Segment> foreign = write(other, samples.entry("g", "2", "z"));
    assertThatThrownBy(() -> read(foreign)).hasMessageContaining("does not continue");
  }

  @Test
  void read_anotherBuild_isRefused() {
    Segment segment = write(writer, samples.entry("f", "1")).get(0);

    assertThatThrownBy(() -> new SegmentReader(OTHER_BUILD).read(segment))
        .hasMessageContaining("another build");
  }

  @Test
  void add_anotherBuild_isRefused() {
    assertThatThrownBy(() -> write(new SegmentWriter(OTHER_BUILD), samples.entry("f", "1")))
        .hasMessageContaining("another build");
  }

  @Test
  void add_sameVariantFromAnotherPublisher_isLeftOut() {
    Entry entry = samples.entry("f", "1", "a");
    Entry twin = Entry.of(new Label(BUILD, "f", "other", 9, 43), entry.code(), entry.parts());

    assertThat(twin.name()).isNotEqualTo(entry.name());
    assertThat(read(write(writer, entry, twin))).hasSize(1);
  }

  @Test
  void add_partThatIsNone_leavesTheWriterUsable() {
    Entry good = samples.entry("f", "not a part", "a");
    Entry bad = Entry.of(good.label(), good.code(), List.of(good.parts().get(0), good.code()));

    assertThatThrownBy(() -> write(writer, bad)).isInstanceOf(MalformedException.class);
    assertThat(text(read(write(writer, good)).get(0))).containsExactly("f", "not a part", "a");
  }

  @Test
  void flush_largePack_isCutIntoTheSameSegmentsByEveryWriter() {
    Entry[] entries = new Entry[400];
    for (int i = 0; i < entries.length; i++) {
      entries[i] = samples.entry("r" + i, "x".repeat(3_000) + i, "shared", "own" + i);
    }
    List<Segment> segments = write(writer, entries);

    assertThat(segments).hasSizeGreaterThan(2);
    assertThat(write(new SegmentWriter(BUILD), entries).stream().map(Segment::chain))
        .isEqualTo(segments.stream().map(Segment::chain).toList());
    assertThat(text(read(segments).get(399)))
        .containsExactly("r399", "x".repeat(3_000) + 399, "shared", "own399");
  }

  @Test
  void flush_entryAtEveryLimit_canBeRead() {
    List<byte[]> emptyClaims = Collections.nCopies(Limits.CHUNK_BYTES / 8, new byte[0]);
    Chunk many = Chunk.of(PartChunk.encode(emptyClaims));
    Chunk huge = Chunk.of(PartChunk.encode(List.of(new byte[Limits.CHUNK_BYTES - 8])));
    Chunk code = Chunk.of(new byte[Limits.CHUNK_BYTES]);
    List.of(many, huge, code).forEach(chunk -> samples.chunks.put(chunk.hash(), chunk.bytes()));
    List<Hash> parts = new ArrayList<>(Collections.nCopies(Limits.ENTRY_PARTS - 1, many.hash()));
    parts.add(huge.hash());
    Label label = new Label(BUILD, "\u20ac".repeat(Limits.ROUTINE_CHARS), "", Long.MAX_VALUE, -1);

    Received entry = read(write(writer, Entry.of(label, code.hash(), parts))).get(0);

    assertThat(entry.parts()).hasSize(Limits.ENTRY_PARTS);
    assertThat(entry.code().remaining()).isEqualTo(Limits.CHUNK_BYTES);
  }

  private List<Segment> write(SegmentWriter target, Entry... entries) {
    for (Entry entry : entries) {
      target.add(entry, samples.chunks::get);
    }
    return target.flush();
  }

  private List<Received> read(List<Segment> segments) {
    List<Received> entries = new ArrayList<>();
    segments.forEach(segment -> entries.addAll(reader.read(Segment.decode(segment.encoded()))));
    return entries;
  }
}
