package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Each instance of one build that is connected to a node, or has lately been. Unlike the counts of
 * a {@link Census}, the rolls of several nodes may have the same instance.
 *
 * @param isRevoked whether this node keeps the build's code from its followers
 * @param isWhole false if an instance that is in touch with this node may be missing
 */
public record Roll(Member member, boolean isRevoked, boolean isWhole, List<Instance> instances)
    implements Answer {
  /** An instance that runs and can reach a node asks again within this time. */
  public static final int RETURN_MS = 3_000;

  /** For so long a node remembers an instance whose connection has ended. */
  public static final int MEMORY_MS = 3_600_000;

  static final int KIND = 13;

  /** What has become of the connection of a poll. The order is part of the format. */
  public enum Contact {
    CONNECTED,
    /** The instance has only just closed it, and may ask again. */
    HUNG_UP,
    /**
     * It has ended, or moved to another node. For a client that names no host, that is only a
     * guess.
     */
    GONE,
    /** It is closed, but the instance may run on: frozen, cut off or out of heap. */
    LOST
  }

  /**
   * What an instance said in its last poll.
   *
   * @param id the same at every node
   * @param silentMs how long ago that was
   * @param mayKeepCode whether it may be a KeyedCache of 5a990681, which reports drops that it has
   *     not made
   * @param host its own address, or empty if it is of a release that names none
   * @param number of the poll, by the instance's own count. A stalled node reads an old one late.
   */
  public record Instance(
      long id,
      String state,
      long silentMs,
      Contact contact,
      boolean mayKeepCode,
      String host,
      long number) {}

  static Roll read(ByteReader in) {
    Roll roll =
        new Roll(Member.read(in), Fields.readFlag(in), Fields.readFlag(in), new ArrayList<>());
    Contact[] contacts = Contact.values();
    for (int left = in.count(); left > 0; left--) {
      roll.instances.add(
          new Instance(
              in.unsigned(),
              Phrase.of(in.string()),
              in.natural(),
              contacts[in.below(contacts.length)],
              Fields.readFlag(in),
              Phrase.of(in.string()),
              in.unsigned()));
    }
    return roll;
  }

  @Override
  public void write(ByteWriter out) {
    member.write(out.u8(KIND));
    Fields.writeFlag(out, isRevoked);
    Fields.writeFlag(out, isWhole);
    out.unsigned(instances.size());
    for (Instance each : instances) {
      out.unsigned(each.id()).string(each.state()).unsigned(each.silentMs());
      Fields.writeFlag(out.unsigned(each.contact().ordinal()), each.mayKeepCode());
      out.string(each.host()).unsigned(each.number());
    }
  }
}
