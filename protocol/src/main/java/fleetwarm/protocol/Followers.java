package fleetwarm.protocol;

import static java.util.Comparator.comparingLong;
import static java.util.function.BinaryOperator.minBy;
import static java.util.stream.Collectors.groupingBy;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The instances that follow at one node. One that is changing nodes, or has left a connection
 * behind, is listed by several.
 */
public record Followers(Member member, List<Follower> all) implements Answer {
  static final int KIND = 15;

  /** A build, and what its instance's last poll said of itself. */
  public record State(Hash fingerprint, String words) {}

  /**
   * @param id the same at every node
   * @param ageMs how long ago its last poll came
   */
  public record Follower(long id, State state, long ageMs) {}

  /** Counts each instance once, at the node that has heard from it last. */
  public static List<Census> censuses(List<Followers> lists) {
    Map<Long, Follower> latest = new HashMap<>();
    for (Followers list : lists) {
      list.all.forEach(each -> latest.merge(each.id, each, minBy(comparingLong(Follower::ageMs))));
    }
    List<Census> censuses = new ArrayList<>();
    for (Followers list : lists) {
      List<Follower> own = new ArrayList<>(list.all);
      own.removeIf(each -> !latest.remove(each.id, each));
      censuses.add(new Census(list.member, groups(own)));
    }
    return censuses;
  }

  public static List<Census.Group> groups(List<Follower> followers) {
    List<Census.Group> groups = new ArrayList<>();
    byState(followers)
        .forEach(
            (state, its) ->
                groups.add(new Census.Group(state.fingerprint, state.words, its.size())));
    return groups;
  }

  private static Map<State, List<Follower>> byState(List<Follower> followers) {
    return followers.stream().collect(groupingBy(Follower::state));
  }

  static Followers read(ByteReader in) {
    Followers followers = new Followers(Member.read(in), new ArrayList<>());
    for (int states = in.count(); states > 0; states--) {
      State state = new State(Hash.read(in), Phrase.of(in.string()));
      for (int left = in.count(); left > 0; left--) {
        followers.all.add(new Follower(in.unsigned(), state, in.natural()));
      }
    }
    return followers;
  }

  @Override
  public void write(ByteWriter out) {
    member.write(out.u8(KIND));
    Map<State, List<Follower>> byState = byState(all);
    out.unsigned(byState.size());
    byState.forEach(
        (state, its) -> {
          state.fingerprint.write(out);
          out.string(state.words).unsigned(its.size());
          its.forEach(each -> out.unsigned(each.id).unsigned(each.ageMs));
        });
  }
}
