package fleetwarm.protocol;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The instances that follow at one node, by build and by the state that their last poll named. The
 * nodes' counts add up only if they come from {@link Followers#censuses}.
 */
public record Census(Member member, List<Group> groups) implements Answer {
  /** Any other state is the reason why an instance is not warm. */
  public static final String WARM = "warm";

  /** A seeder on the stock JVM that has matured, or is of an earlier release. */
  public static final String SEEDING = "seeding";

  /** It was drawn to take no shared code, so that the warm ones can be compared with it. */
  public static final String CONTROL = "a control";

  /** It would seed, or did, but its container's limit leaves too little memory for that. */
  public static final String NO_ROOM_TO_SEED = "has too little memory to seed";

  /** The start of the state of a seeder that has given up. Its cause follows. */
  public static final String CANNOT_SEED = "cannot seed, as ";

  /** It has heard that its build is revoked, and runs no shared code. */
  public static final String REVOKED = "revoked, and runs no shared code";

  static final int KIND = 9;

  private static final int NAME_CHARS = 48;
  private static final String NAMED = "; named '";

  /** In the state of an instance whose build has no entries, and so has yet to get its name. */
  public static String naming(String name) {
    return name.isEmpty() ? "" : NAMED + Phrase.of(name, NAME_CHARS) + "'";
  }

  /** The {@link #naming} in a state, up to a quote in the name; empty if it has none. */
  public static String namingIn(String state) {
    int start = state.indexOf(NAMED);
    int end = start < 0 ? -1 : state.indexOf('\'', start + NAMED.length());
    return end < 0 ? "" : state.substring(start, end + 1);
  }

  /** The state is empty for instances that name none. */
  public record Group(Hash fingerprint, String state, int instances) {}

  static Census read(ByteReader in) {
    Census census = new Census(Member.read(in), new ArrayList<>());
    for (int left = in.count(); left > 0; left--) {
      census.groups.add(new Group(Hash.read(in), Phrase.of(in.string()), Fields.readInt(in)));
    }
    return census;
  }

  @Override
  public void write(ByteWriter out) {
    member.write(out.u8(KIND));
    out.unsigned(groups.size());
    for (Group group : groups) {
      group.fingerprint().write(out);
      out.string(group.state()).unsigned(group.instances());
    }
  }
}
