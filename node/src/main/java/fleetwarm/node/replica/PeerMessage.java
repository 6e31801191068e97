package fleetwarm.node.replica;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.codec.MalformedException;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Lists;
import fleetwarm.node.store.LogRecord;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Roster;
import java.util.List;

/** A request or a reply between two nodes. */
public record PeerMessage(Greeting greeting, Body body) {
  private static final int SEVERAL = 7;

  /** What follows the greeting. */
  public sealed interface Body {
    void write(ByteWriter out);
  }

  /** The reply to a node that is not, or not yet, of the same cluster. */
  public record Nothing() implements Body {
    @Override
    public void write(ByteWriter out) {
      out.u8(0);
    }
  }

  /** Asks for a page of the log. */
  public record ReadLog(Position after) implements Body {
    @Override
    public void write(ByteWriter out) {
      after.write(out.u8(1));
    }
  }

  /** The records up to {@code end}; {@code isLast} if the log went no further. */
  public record LogPage(List<LogRecord> records, Position end, boolean isLast) implements Body {
    @Override
    public void write(ByteWriter out) {
      Lists.write(out.u8(2), records, LogRecord::write);
      end.write(out);
      out.u8(isLast ? 1 : 0);
    }
  }

  /** Asks for entries. */
  public record GetEntries(BuildId build, List<Hash> names) implements Body {
    @Override
    public void write(ByteWriter out) {
      build.write(out.u8(3));
      Lists.write(out, names, Hash::write);
    }
  }

  /** Asks for chunks. */
  public record GetChunks(BuildId build, List<Hash> hashes) implements Body {
    @Override
    public void write(ByteWriter out) {
      build.write(out.u8(4));
      Lists.write(out, hashes, Hash::write);
    }
  }

  /** The first so many of the entries or chunks asked for; none if the first one is missing. */
  public record Values(List<byte[]> values) implements Body {
    long bytes() {
      return values.stream().mapToLong(value -> value.length).sum();
    }

    @Override
    public void write(ByteWriter out) {
      Lists.write(out.u8(5), values, (value, to) -> to.bytes(value));
    }
  }

  /** Tells when builds were last used; answered by {@link Nothing}. */
  public record TellUses(List<LastUse> uses) implements Body {
    @Override
    public void write(ByteWriter out) {
      Lists.write(out.u8(6), uses, LastUse::write);
    }
  }

  /**
   * Tells that the sender's feeds are late, so that publishes slow; answered by {@link Nothing}.
   */
  public record TellLate() implements Body {
    @Override
    public void write(ByteWriter out) {
      out.u8(8);
    }
  }

  /**
   * Requests for the entries or chunks of several builds, or the replies to the first so many. An
   * earlier release does not know it, so it goes only to a peer that answers {@link Nothing} with
   * it.
   */
  public record Several(List<Body> bodies) implements Body {
    @Override
    public void write(ByteWriter out) {
      Lists.write(out.u8(SEVERAL), bodies, Body::write);
    }
  }

  public static PeerMessage decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    Greeting greeting = Greeting.read(in);
    Body body = readBody(in);
    Interests interests = in.remaining() == 0 ? Interests.NONE : Interests.read(in);
    Roster roster = in.remaining() == 0 ? null : Roster.read(in);
    in.expectEnd();
    return new PeerMessage(greeting.with(interests, roster), body);
  }

  private static Body readBody(ByteReader in) {
    int kind = in.u8();
    return kind == SEVERAL
        ? new Several(Lists.read(in, each -> readOne(each.u8(), each)))
        : readOne(kind, in);
  }

  private static Body readOne(int kind, ByteReader in) {
    return switch (kind) {
      case 0 -> new Nothing();
      case 1 -> new ReadLog(Position.read(in));
      case 2 -> new LogPage(Lists.read(in, LogRecord::read), Position.read(in), in.u8() != 0);
      case 3 -> new GetEntries(BuildId.read(in), Lists.read(in, Hash::read));
      case 4 -> new GetChunks(BuildId.read(in), Lists.read(in, Hash::read));
      case 5 -> new Values(Lists.read(in, ByteReader::bytes));
      case 6 -> new TellUses(Lists.read(in, LastUse::read));
      case 8 -> new TellLate();
      default -> throw new MalformedException("unknown kind of peer message " + kind);
    };
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter();
    greeting.write(out);
    body.write(out);
    Roster roster = greeting.roster();
    // A node has none before all members have answered a retire, so no earlier release meets any.
    if (!greeting.interests().equals(Interests.NONE) || roster != null) {
      greeting.interests().write(out);
    }
    if (roster != null) {
      roster.write(out);
    }
    return out.toByteArray();
  }
}
