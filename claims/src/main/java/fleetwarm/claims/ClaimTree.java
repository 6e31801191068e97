package fleetwarm.claims;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Records the claims of one compilation, and cuts them into parts that other code will share. */
public final class ClaimTree<W> {
  private static final int MEAN_PART_SIZE = 64;

  private final Set<Claim<W>> seen = new HashSet<>();
  private final List<Claim<W>> claims = new ArrayList<>();
  private int depth;

  /** Records a claim. Making the same one again changes nothing. */
  public void add(Claim<W> claim) {
    if (seen.add(claim)) {
      claims.add(claim);
    }
  }

  /** Marks the start of an inlined call. Its claims belong to the caller too. */
  public void enter() {
    depth++;
  }

  /** Marks the end of an inlined call. */
  public void exit() {
    if (depth == 0) {
      throw new IllegalStateException("exit without enter");
    }
    depth--;
  }

  /** Cuts the claims so far into parts. Equal recordings give equal parts in any process. */
  public ClaimSet<W> seal() {
    List<List<Claim<W>>> parts = new ArrayList<>();
    int start = 0;
    for (int end = 1; end <= claims.size(); end++) {
      if (end == claims.size() || claims.get(end).hashCode() % MEAN_PART_SIZE == 0) {
        parts.add(new ArrayList<>(claims.subList(start, end)));
        start = end;
      }
    }
    return new ClaimSet<>(parts);
  }
}
