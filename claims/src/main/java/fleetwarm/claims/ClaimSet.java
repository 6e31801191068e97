package fleetwarm.claims;

import java.util.ArrayList;
import java.util.List;

/** The distinct claims of one piece of code, in parts that have no claim in common. Immutable. */
public final class ClaimSet<W> {
  private volatile List<List<Claim<W>>> parts;

  ClaimSet(List<List<Claim<W>>> parts) {
    this.parts = parts;
  }

  /** The encoded claims, part by part, as they are published. */
  public List<List<byte[]>> parts() {
    List<List<byte[]>> encoded = new ArrayList<>(parts.size());
    for (List<Claim<W>> part : parts) {
      List<byte[]> claims = new ArrayList<>(part.size());
      for (Claim<W> claim : part) {
        claims.add(claim.encoded());
      }
      encoded.add(claims);
    }
    return encoded;
  }

  /** The number of claims. */
  public int size() {
    int size = 0;
    for (List<Claim<W>> part : parts) {
      size += part.size();
    }
    return size;
  }

  public List<Claim<W>> claims() {
    List<Claim<W>> claims = new ArrayList<>(size());
    for (List<Claim<W>> part : parts) {
      claims.addAll(part);
    }
    return claims;
  }

  /** Swaps the parts for equal ones that other sets hold too, so that keeping a set is cheap. */
  void share(List<List<Claim<W>>> equalParts) {
    parts = equalParts;
  }

  List<List<Claim<W>>> claimsByPart() {
    return parts;
  }
}
