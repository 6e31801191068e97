package fleetwarm.claims;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Records the claims of one compilation, and cuts them into parts that other code will share.
 *
 * <p>Routines that inline the same callee make the same claims inside it, so the cuts follow the
 * inlined calls: each largest call that fits in a part is one. A claim belongs to the call that
 * made it first, which keeps the parts of a set free of overlap.
 */
public final class ClaimTree<W> {
  private static final int MAX_PART_CLAIMS = 256;

  /** A call with fewer claims leaves them to its caller: a part's name is 32 bytes. */
  private static final int MIN_CALL_CLAIMS = 8;

  /** A call's claims, with those of the calls inside it, are one range of {@link #claims}. */
  private record Inlining(int start, int end, List<Inlining> inlined) {}

  private final Set<Claim<W>> seen = new HashSet<>();
  private final List<Claim<W>> claims = new ArrayList<>();
  private final ArrayDeque<Integer> openStarts = new ArrayDeque<>();

  /** The ended calls whose caller has not ended, in order. */
  private final List<Inlining> ended = new ArrayList<>();

  /** Records a claim. Making the same one again changes nothing. */
  public void add(Claim<W> claim) {
    if (seen.add(claim)) {
      claims.add(claim);
    }
  }

  /** Marks the start of an inlined call. Its claims belong to the caller too. */
  public void enter() {
    openStarts.addLast(claims.size());
  }

  /** Marks the end of the inlined call that was entered last. */
  public void exit() {
    int start = openStarts.removeLast();
    if (claims.size() - start < MIN_CALL_CLAIMS) {
      return;
    }
    int first = ended.size();
    while (first > 0 && ended.get(first - 1).start() >= start) {
      first--;
    }
    List<Inlining> inside = ended.subList(first, ended.size());
    Inlining call = new Inlining(start, claims.size(), new ArrayList<>(inside));
    inside.clear();
    ended.add(call);
  }

  /** Cuts all claims so far into parts. Equal recordings give equal parts in any process. */
  public ClaimSet<W> seal() {
    List<List<Claim<W>>> parts = new ArrayList<>();
    cut(new Inlining(0, claims.size(), ended), parts);
    return new ClaimSet<>(parts);
  }

  private void cut(Inlining call, List<List<Claim<W>>> parts) {
    List<Claim<W>> own = new ArrayList<>();
    int next = call.start();
    if (call.end() - call.start() > MAX_PART_CLAIMS) {
      for (Inlining inlined : call.inlined()) {
        own.addAll(claims.subList(next, inlined.start()));
        cut(inlined, parts);
        next = inlined.end();
      }
    }
    own.addAll(claims.subList(next, call.end()));
    for (int from = 0; from < own.size(); from += MAX_PART_CLAIMS) {
      parts.add(new ArrayList<>(own.subList(from, Math.min(own.size(), from + MAX_PART_CLAIMS))));
    }
  }
}
