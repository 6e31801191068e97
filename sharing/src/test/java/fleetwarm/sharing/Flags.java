package fleetwarm.sharing;

import fleetwarm.claims.Claim;
import fleetwarm.claims.ClaimDecoder;
import fleetwarm.claims.ClaimSet;
import fleetwarm.claims.ClaimSource;
import fleetwarm.claims.ClaimTree;
import fleetwarm.claims.Fact;
import fleetwarm.claims.Verdict;
import fleetwarm.claims.Watch;
import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import java.util.HashMap;
import java.util.Map;

/** A world of numbered flags, each of which simply is a verdict. All hold until they are set. */
final class Flags implements ClaimDecoder<Flags> {
  /** Part i has one claim, on flag i. */
  static final ClaimSource SOURCE =
      new ClaimSource() {
        @Override
        public int[] part(int index) {
          return new int[] {index};
        }

        @Override
        public ByteReader claim(int index) {
          return new ByteReader(new Raised(index).encoded());
        }
      };

  /** Code that is these bytes. */
  record Code(byte[] encode, ClaimSet<Flags> claims) implements Compiled<Flags> {
    static Code of(byte[] bytes, int... flags) {
      ClaimTree<Flags> tree = new ClaimTree<>();
      for (int flag : flags) {
        tree.add(new Raised(flag));
      }
      return new Code(bytes, tree.seal());
    }
  }

  /** An entry whose parts are the flags that it claims. */
  record Entry(String routine, long variant, byte[] bytes, int[] parts) implements Offer {
    @Override
    public ByteReader payload() {
      return new ByteReader(bytes);
    }

    @Override
    public ClaimSource claims() {
      return SOURCE;
    }
  }

  private final Map<Integer, Verdict> verdicts = new HashMap<>();
  private final Map<Integer, Fact> facts = new HashMap<>();

  void set(int flag, Verdict verdict) {
    verdicts.put(flag, verdict);
    factOf(flag).changed();
  }

  private Fact factOf(int flag) {
    return facts.computeIfAbsent(flag, key -> new Fact());
  }

  @Override
  public Claim<Flags> read(ByteReader in) {
    return new Raised((int) in.unsigned());
  }

  static final class Raised extends Claim<Flags> {
    private final int flag;

    Raised(int flag) {
      this.flag = flag;
    }

    @Override
    public Verdict check(Flags world, Watch watch) {
      watch.on(world.factOf(flag));
      return world.verdicts.getOrDefault(flag, Verdict.HOLDS);
    }

    @Override
    protected void write(ByteWriter out) {
      out.unsigned(flag);
    }

    @Override
    public String describe() {
      return "flag " + flag + " is raised";
    }

    @Override
    public String observed(Flags world) {
      return "it is " + world.verdicts.get(flag);
    }
  }
}
