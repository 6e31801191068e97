package fleetwarm.lab.baselines;

import fleetwarm.claims.ClaimSource;
import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.sharing.Draft;
import fleetwarm.sharing.Inbox;
import fleetwarm.sharing.Offer;
import fleetwarm.sharing.Transport;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Entries in a file that is neither compressed nor sealed: claims, then parts, then entries. */
final class LocalPack implements Transport, ClaimSource {
  private final byte[] file;
  private final byte[][] claims;
  private final int[][] parts;
  private final List<FileOffer> offers = new ArrayList<>();

  LocalPack(byte[] file) {
    this.file = file;
    ByteReader in = new ByteReader(file);
    claims = new byte[in.count()][];
    for (int i = 0; i < claims.length; i++) {
      claims[i] = in.bytes();
    }
    parts = new int[in.count()][];
    for (int i = 0; i < parts.length; i++) {
      parts[i] = readIndexes(in, claims.length);
    }
    while (in.remaining() > 0) {
      offers.add(new FileOffer(offers.size(), in));
    }
  }

  static byte[] write(List<Entry> entries) {
    Numbering<ByteBuffer> claims = new Numbering<>();
    Numbering<List<Integer>> parts = new Numbering<>();
    ByteWriter body = new ByteWriter();
    for (Entry entry : entries) {
      body.string(entry.name()).unsigned(entry.parts().size());
      for (List<byte[]> part : entry.parts()) {
        body.unsigned(parts.of(part.stream().map(ByteBuffer::wrap).map(claims::of).toList()));
      }
      body.bytes(entry.payload());
    }
    ByteWriter out = new ByteWriter().unsigned(claims.all().size());
    for (ByteBuffer claim : claims.all()) {
      byte[] bytes = new byte[claim.remaining()];
      claim.get(0, bytes);
      out.bytes(bytes);
    }
    out.unsigned(parts.all().size());
    for (List<Integer> part : parts.all()) {
      out.unsigned(part.size());
      part.forEach(out::unsigned);
    }
    return out.raw(body.toByteArray()).toByteArray();
  }

  /** Returns the entries that have been installed. */
  List<Entry> used() {
    return offers.stream().filter(offer -> offer.used).map(FileOffer::entry).toList();
  }

  @Override
  public void start(Inbox inbox) {
    inbox.deliver(List.copyOf(offers));
    inbox.packEnds();
    inbox.crowd(1);
  }

  @Override
  public Parcel publish(Draft draft, long notBeforeNs) {
    return Parcel.SAVED;
  }

  @Override
  public void report(long variant, boolean useful) {
    offers.get((int) variant).used |= useful;
  }

  @Override
  public void addStatistics(Map<String, Number> statistics) {
    statistics.put("pack_bytes", file.length);
  }

  @Override
  public int[] part(int index) {
    return parts[index];
  }

  @Override
  public ByteReader claim(int index) {
    return new ByteReader(claims[index]);
  }

  static int[] readIndexes(ByteReader in, int limit) {
    int[] indexes = new int[in.count()];
    for (int i = 0; i < indexes.length; i++) {
      indexes[i] = in.below(limit);
    }
    return indexes;
  }

  private final class FileOffer implements Offer {
    private final int number;
    private final String name;
    private final int[] partIndexes;
    private final int length;
    private final int offset;
    private boolean used;

    FileOffer(int number, ByteReader in) {
      this.number = number;
      name = in.string();
      partIndexes = readIndexes(in, parts.length);
      length = in.count();
      offset = in.skip(length);
    }

    Entry entry() {
      return new Entry(
          name,
          payload().raw(length),
          Arrays.stream(partIndexes)
              .mapToObj(part -> Arrays.stream(part(part)).mapToObj(i -> claims[i]).toList())
              .toList());
    }

    @Override
    public String routine() {
      return name;
    }

    @Override
    public ByteReader payload() {
      return new ByteReader(file, offset, length);
    }

    @Override
    public ClaimSource claims() {
      return LocalPack.this;
    }

    @Override
    public int[] parts() {
      return partIndexes;
    }

    @Override
    public long variant() {
      return number;
    }
  }
}
