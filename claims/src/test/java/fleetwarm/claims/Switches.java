package fleetwarm.claims;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.codec.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A world of switches, each of which simply is a verdict, with a source of claims about them. */
final class Switches implements ClaimSource, ClaimDecoder<Switches> {
  final Verdict[] positions;
  final Fact[] facts;
  final List<byte[]> claims = new ArrayList<>();
  final List<int[]> parts = new ArrayList<>();
  Runnable duringCheck = () -> {};

  /** Whether a claim that holds watches nothing. */
  boolean staysOn;

  int decodes;
  int checks;

  /** The claim with index i is that switch i is on. */
  Switches(int count, Verdict initial) {
    positions = new Verdict[count];
    facts = new Fact[count];
    Arrays.fill(positions, initial);
    for (int i = 0; i < count; i++) {
      facts[i] = new Fact();
      claims.add(new On(i, i).encoded());
    }
  }

  void set(int index, Verdict position) {
    positions[index] = position;
    facts[index].changed();
  }

  int addClaim(byte[] encoded) {
    claims.add(encoded);
    return claims.size() - 1;
  }

  int addPart(int... claimIndexes) {
    parts.add(claimIndexes);
    return parts.size() - 1;
  }

  @Override
  public int[] part(int partIndex) {
    return parts.get(partIndex);
  }

  @Override
  public ByteReader claim(int claimIndex) {
    return new ByteReader(claims.get(claimIndex));
  }

  @Override
  public Claim<Switches> read(ByteReader in) {
    decodes++;
    if (in.u8() != 1) {
      throw new MalformedException("unknown kind");
    }
    return new On((int) in.unsigned(), (int) in.unsigned());
  }

  static Verdict worse(Verdict a, Verdict b) {
    return a.compareTo(b) > 0 ? a : b;
  }

  static ClaimSet<Switches> setOf(int... switches) {
    ClaimTree<Switches> tree = new ClaimTree<>();
    for (int index : switches) {
      tree.add(new On(index, index));
    }
    return tree.seal();
  }

  /** Two switches, or the same one twice, are both on. */
  static final class On extends Claim<Switches> {
    final int first;
    final int second;

    On(int first, int second) {
      this.first = first;
      this.second = second;
    }

    Verdict now(Switches world) {
      return worse(world.positions[first], world.positions[second]);
    }

    @Override
    public Verdict check(Switches world, Watch watch) {
      world.checks++;
      Verdict verdict = now(world);
      if (verdict != Verdict.HOLDS || !world.staysOn) {
        watch.on(world.facts[first]);
        watch.on(world.facts[second]);
      }
      world.duringCheck.run();
      return verdict;
    }

    @Override
    protected void write(ByteWriter out) {
      out.u8(1).unsigned(first).unsigned(second);
    }

    @Override
    public String describe() {
      return "on " + first + " " + second;
    }

    @Override
    public String observed(Switches world) {
      return now(world).name();
    }
  }
}
