package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.codec.MalformedException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.Deflater;

/** What a node says to a {@link Request}. */
public sealed interface Answer
    permits Advice,
        Answer.Refused,
        Answer.Published,
        Answer.Segments,
        Answer.Found,
        Answer.Acknowledged,
        Answer.Nearest,
        Answer.Casting,
        Census,
        Followers,
        Confirmations,
        Answer.Retiring,
        Seating,
        Savings,
        Outlook,
        Presence,
        NodeStatus {
  void write(ByteWriter out);

  /** Reads a whole answer, or throws {@link MalformedException}. */
  static Answer decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    int kind = in.u8();
    Answer answer =
        switch (kind) {
          case Refused.KIND -> Refused.read(in);
          case Published.KIND -> Published.read(in);
          case Segments.KIND -> Segments.read(in);
          case Found.KIND -> Found.read(in);
          case Acknowledged.KIND -> Acknowledged.read(in);
          case Retiring.KIND ->
              new Retiring(Receipt.read(in), in.unsigned(), NodeStatus.Build.read(in));
          case NodeStatus.KIND -> NodeStatus.read(in);
          case Nearest.KIND -> new Nearest(Hash.read(in), in.string(), Traits.parse(in.string()));
          case Casting.KIND -> Casting.read(in);
          case Census.KIND -> Census.read(in);
          case Followers.KIND -> Followers.read(in);
          case Confirmations.KIND -> Confirmations.read(in);
          case Seating.KIND -> Seating.read(in);
          case Savings.KIND -> Savings.read(in);
          case Presence.KIND -> Presence.read(in);
          case Outlook.KIND -> Outlook.read(in);
          case Advice.KIND -> Advice.read(in);
          default -> throw new MalformedException("no answer is of kind " + kind);
        };
    in.expectEnd();
    return answer;
  }

  /** Why a node refuses. The order is part of the format. */
  enum Reason {
    /** It is catching up or cut off from its peers. This never means "absent". */
    NOT_READY,
    /** It has too much to do; the client backs off. */
    BUSY,
    /** The build or the disk is past its quota. */
    FULL,
    /** The request breaks the format or a limit, and will never succeed. */
    INVALID
  }

  record Refused(Reason reason, String message) implements Answer {
    static final int KIND = 1;

    static Refused read(ByteReader in) {
      Reason[] reasons = Reason.values();
      return new Refused(reasons[in.below(reasons.length)], in.string());
    }

    @Override
    public void write(ByteWriter out) {
      out.u8(KIND).unsigned(reason.ordinal()).string(message);
    }
  }

  /**
   * With a receipt for the epoch that the request named, and nothing {@code missing}, acknowledges
   * that every entry and all their chunks are fsynced. Otherwise nothing was stored, and the client
   * sends the entries again, in the other epoch or with those chunks.
   */
  record Published(Receipt receipt, List<Hash> missing) implements Answer {
    static final int KIND = 2;

    static Published read(ByteReader in) {
      return new Published(Receipt.read(in), Fields.readHashes(in, Limits.MESSAGE_CHUNKS));
    }

    @Override
    public void write(ByteWriter out) {
      receipt.write(out.u8(KIND));
      Fields.writeHashes(out, missing);
    }
  }

  /**
   * Announces the {@link Segment} frames that follow it in the same body. They are sealed once for
   * all followers, so it is this list of their nonces that binds them to the request.
   *
   * @param position the follower's {@link Cursor#position} once it has read them all
   * @param reportOneIn the follower should report one outcome in so many
   * @param crowd about how many instances of the build and cohort follow at this node
   * @param isPartial whether this is of a pack that may lack saved entries
   * @param isRevoked whether the build is; then no segments follow, and the position stays
   * @param purges see {@link Epochs}. A client of revision 2 drops its code when this grows.
   */
  record Segments(
      byte[] position,
      int reportOneIn,
      int crowd,
      List<byte[]> nonces,
      boolean isPartial,
      boolean isRevoked,
      long purges)
      implements Answer {
    static final int KIND = 3;

    private static final int POLLS_PER_MS = 3;
    private static final int MAX_GAP_MS = 400;

    /** So many answers in a row with news show a seeding, which goes on for minutes. */
    private static final int STREAM_ANSWERS = 10;

    private static final int STREAM_MS_PER_FOLLOWER = 25;

    public Segments(byte[] position, int reportOneIn, int crowd, List<byte[]> nonces) {
      this(position, reportOneIn, crowd, nonces, false);
    }

    public Segments(
        byte[] position, int reportOneIn, int crowd, List<byte[]> nonces, boolean isPartial) {
      this(position, reportOneIn, crowd, nonces, isPartial, false, 0);
    }

    /** What a follower at this cursor gets in place of any code. */
    public static Segments revoked(Cursor cursor) {
      return new Segments(cursor.position(), 1, 1, List.of(), false, true, 0);
    }

    public Segments after(long otherPurges) {
      return new Segments(position, reportOneIn, crowd, nonces, isPartial, isRevoked, otherPurges);
    }

    /**
     * The least time from the start of this poll to the start of the next. A large crowd takes
     * fewer and larger batches, since a node's cost is in the requests and not in the bytes.
     */
    public int pollGapMs(int newsInARow) {
      long gapMs =
          newsInARow < STREAM_ANSWERS
              ? crowd / POLLS_PER_MS
              : (long) crowd * STREAM_MS_PER_FOLLOWER;
      return (int) Math.min(gapMs, MAX_GAP_MS);
    }

    static Segments read(ByteReader in) {
      byte[] position = Fields.readPosition(in);
      int reportOneIn = Fields.readInt(in);
      int crowd = Fields.readInt(in);
      List<byte[]> nonces = new ArrayList<>();
      for (int left = in.count(); left > 0; left--) {
        nonces.add(in.raw(Sealer.NONCE_BYTES));
      }
      boolean isPartial = in.remaining() > 0 && Fields.readFlag(in);
      boolean isRevoked = in.remaining() > 0 && Fields.readFlag(in);
      long purges = in.remaining() > 0 ? in.natural() : 0;
      return new Segments(position, reportOneIn, crowd, nonces, isPartial, isRevoked, purges);
    }

    @Override
    public void write(ByteWriter out) {
      out.u8(KIND).bytes(position).unsigned(reportOneIn).unsigned(crowd).unsigned(nonces.size());
      for (byte[] nonce : nonces) {
        out.raw(nonce);
      }
      if (isPartial || isRevoked || purges > 0) {
        Fields.writeFlag(out, isPartial);
      }
      if (isRevoked || purges > 0) {
        Fields.writeFlag(out, isRevoked);
      }
      if (purges > 0) {
        out.unsigned(purges);
      }
    }
  }

  /**
   * Entries with every chunk that they name, each chunk once. No entries means that none is saved.
   *
   * @param truncated whether more may match: past the limits, or on members that are missing
   */
  record Found(List<Entry> entries, List<Chunk> chunks, boolean truncated) implements Answer {
    static final int KIND = 4;

    static Found read(ByteReader in) {
      return new Found(Fields.readEntries(in), Fields.readChunks(in), Fields.readFlag(in));
    }

    /**
     * Returns the chunks by hash.
     *
     * @throws MalformedException if an entry is of another build, or lacks a chunk
     */
    public Map<Hash, byte[]> check(Hash fingerprint) {
      Map<Hash, byte[]> byHash = new HashMap<>();
      for (Chunk chunk : chunks) {
        byHash.put(chunk.hash(), chunk.bytes());
      }
      for (Entry entry : entries) {
        if (!entry.label().fingerprint().equals(fingerprint)) {
          throw new MalformedException("the entry " + entry + " is of another build");
        }
        if (!byHash.containsKey(entry.code()) || !byHash.keySet().containsAll(entry.parts())) {
          throw new MalformedException("the entry " + entry + " lacks a chunk");
        }
      }
      return byHash;
    }

    /** Checks the entries, and returns their distinct variants over a catalog of their own. */
    public List<Received> toReceived(Hash fingerprint) {
      return toReceived(fingerprint, new SegmentReader(fingerprint));
    }

    /** Does the same over the catalog of {@code reader}. */
    public List<Received> toReceived(Hash fingerprint, SegmentReader reader) {
      Map<Hash, byte[]> byHash = check(fingerprint);
      SegmentWriter writer = new SegmentWriter(fingerprint, Deflater.NO_COMPRESSION);
      for (Entry entry : entries) {
        writer.add(entry, hash -> Objects.requireNonNull(byHash.get(hash)));
      }
      List<Received> received = new ArrayList<>();
      for (Segment segment : writer.flush()) {
        received.addAll(reader.read(segment));
      }
      return received;
    }

    @Override
    public void write(ByteWriter out) {
      Fields.writeEntries(out.u8(KIND), entries);
      Fields.writeChunks(out, chunks);
      Fields.writeFlag(out, truncated);
    }
  }

  /**
   * A seeded build, or none if {@code traits} is empty.
   *
   * @param name its latest name, or the empty string
   */
  record Nearest(Hash fingerprint, String name, Traits traits) implements Answer {
    static final int KIND = 8;

    @Override
    public void write(ByteWriter out) {
      fingerprint.write(out.u8(KIND));
      out.string(name).string(traits.text());
    }
  }

  /**
   * Where a node stands in an attempt to retire a build.
   *
   * @param token that of its hold or vote, or {@link #NO_TOKEN} if it has neither
   * @param build with every note that the node has acknowledged
   */
  record Retiring(Receipt receipt, long token, NodeStatus.Build build) implements Answer {
    public static final long NO_TOKEN = 0;

    static final int KIND = 10;

    @Override
    public void write(ByteWriter out) {
      receipt.write(out.u8(KIND));
      build.write(out.unsigned(token));
    }
  }

  /**
   * What one node knows of a cohort's seeders.
   *
   * @param bar the node wants to hear of a lack of more methods than this
   */
  record Casting(Verdict verdict, int bar) implements Answer {
    /** A bar that no lack passes. */
    public static final int NO_REPORTS = Integer.MAX_VALUE - 1;

    static final int KIND = 20;

    private static final int ROUND_BITS = 10;

    /** Of several nodes' verdicts, the first in this order counts. It is part of the format. */
    public enum Verdict {
      /** The instance that asks is to seed. */
      CHOSEN,
      /** It could, but another node has the first say. */
      VACANT,
      /** The cohort lacks code, but has no place for this instance now. */
      TAKEN,
      /** The cohort needs no more seeders. */
      SEEDED
    }

    /**
     * Gives a place. A seeder has no use for a bar, so that tells the rest, just below {@link
     * #NO_REPORTS}. An older node seems to tell of a first round.
     *
     * @param round from 1 on
     */
    public static Casting choosing(int round, boolean goesOn) {
      int tag = ((round - 1) * 0x9E3779B9) >>> (Integer.SIZE - ROUND_BITS);
      return new Casting(Verdict.CHOSEN, NO_REPORTS - (tag << 1 | (goesOn ? 1 : 0)));
    }

    /** For a seeder: a small number that tells its round from nearly all others. */
    public int roundTag() {
      return terms() >> 1;
    }

    /** For a seeder: whether it replaces one of its round that had traffic. */
    public boolean goesOn() {
      return terms() % 2 == 1;
    }

    private int terms() {
      return NO_REPORTS - bar >= 0 && NO_REPORTS - bar < 2 << ROUND_BITS ? NO_REPORTS - bar : 0;
    }

    static Casting read(ByteReader in) {
      Verdict[] verdicts = Verdict.values();
      return new Casting(verdicts[in.below(verdicts.length)], Fields.readInt(in));
    }

    @Override
    public void write(ByteWriter out) {
      out.u8(KIND).unsigned(verdict.ordinal()).unsigned(bar);
    }
  }

  /** The report is taken, and the build is in this {@code epoch}. */
  record Acknowledged(Member member, long epoch) implements Answer {
    static final int KIND = 5;

    static Acknowledged read(ByteReader in) {
      Acknowledged ack = new Acknowledged(Member.read(in), in.unsigned());
      if (in.remaining() > 0) {
        in.natural(); // A node of revision 2 adds the age of the build's last purge.
      }
      return ack;
    }

    @Override
    public void write(ByteWriter out) {
      member.write(out.u8(KIND));
      out.unsigned(epoch);
    }
  }
}
