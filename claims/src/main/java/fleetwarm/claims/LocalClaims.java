package fleetwarm.claims;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Numbers the claims and parts of locally compiled code, so that each is kept once. */
final class LocalClaims<W> implements Origin<W> {
  private final List<Claim<W>> claims = new ArrayList<>();
  private final Map<Claim<W>, Integer> claimIndexes = new HashMap<>();
  private final List<int[]> parts = new ArrayList<>();
  private final List<List<Claim<W>>> partClaims = new ArrayList<>();
  private final Map<List<Claim<W>>, Integer> partIndexes = new HashMap<>();

  /** Returns the indexes of the set's parts, and keeps nothing of the set that was known. */
  int[] intern(ClaimSet<W> set) {
    List<List<Claim<W>>> setParts = set.claimsByPart();
    int[] indexes = new int[setParts.size()];
    List<List<Claim<W>>> shared = new ArrayList<>(indexes.length);
    for (int i = 0; i < indexes.length; i++) {
      Integer known = partIndexes.get(setParts.get(i));
      indexes[i] = known != null ? known : addPart(setParts.get(i));
      shared.add(partClaims.get(indexes[i]));
    }
    set.share(shared);
    return indexes;
  }

  private int addPart(List<Claim<W>> part) {
    int[] indexes = new int[part.size()];
    List<Claim<W>> key = new ArrayList<>(indexes.length);
    for (int i = 0; i < indexes.length; i++) {
      indexes[i] = intern(part.get(i));
      key.add(claims.get(indexes[i]));
    }
    partIndexes.put(key, parts.size());
    parts.add(indexes);
    partClaims.add(key);
    return parts.size() - 1;
  }

  private int intern(Claim<W> claim) {
    Integer known = claimIndexes.get(claim);
    if (known != null) {
      return known;
    }
    claimIndexes.put(claim, claims.size());
    claims.add(claim);
    return claims.size() - 1;
  }

  @Override
  public int[] part(int partIndex) {
    return parts.get(partIndex);
  }

  @Override
  public int partSize(int partIndex) {
    return parts.get(partIndex).length;
  }

  @Override
  public Claim<W> claim(int claimIndex) {
    return claims.get(claimIndex);
  }
}
