package fleetwarm.node.replica;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.node.store.BuildId;
import java.util.ArrayList;
import java.util.List;

/**
 * A node's part in the retires that are under way, as one list of records. A runoff takes two,
 * which an earlier release reads as holds, and ignores.
 */
public record Interests(List<Stake> stakes, List<Runoff> runoffs) {
  static final Interests NONE = new Interests(List.of(), List.of());

  private static final int VOTE = 1;
  private static final int PURGE = 2;
  private static final int RUNOFF = 4;
  private static final int VOUCHES = 8;

  static Interests read(ByteReader in) {
    List<Stake> stakes = new ArrayList<>();
    List<Runoff> runoffs = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      BuildId build = BuildId.read(in);
      long attempt = in.unsigned();
      int flags = in.u8();
      if ((flags & RUNOFF) == 0) {
        stakes.add(new Stake(build, attempt, (flags & VOTE) != 0, (flags & PURGE) != 0));
      } else {
        long drop = BuildId.read(in).epoch();
        runoffs.add(new Runoff(build, attempt, drop, in.unsigned(), (in.u8() & VOUCHES) != 0));
        left--;
      }
    }
    return new Interests(stakes, runoffs);
  }

  void write(ByteWriter out) {
    out.unsigned(stakes.size() + 2L * runoffs.size());
    for (Stake stake : stakes) {
      int flags = (stake.isVote() ? VOTE : 0) | (stake.isPurge() ? PURGE : 0);
      write(out, stake.build(), stake.attempt(), flags);
    }
    for (Runoff runoff : runoffs) {
      write(out, runoff.build(), runoff.attempt(), RUNOFF);
      BuildId drop = new BuildId(runoff.build().fingerprint(), runoff.drop());
      write(out, drop, runoff.keep(), runoff.vouches() ? VOUCHES : 0);
    }
  }

  private static void write(ByteWriter out, BuildId build, long attempt, int flags) {
    build.write(out);
    out.unsigned(attempt).u8(flags);
  }
}
