package fleetwarm.hotspot.heat;

import fleetwarm.claims.ClaimSet;
import fleetwarm.claims.ClaimTree;
import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.LongMap;
import fleetwarm.sharing.Compiled;

/**
 * The shared methods that a seeder was seen to run, each with its share of the time. It travels as
 * an entry of its own. It has no claims, since a wrong one can only cost speed.
 */
public final class HeatMap implements Compiled<World> {
  /** What the cache files it under. No method has such a name. */
  public static final String ROUTINE = "heat map";

  /** Shares are in parts of this. */
  public static final int WHOLE = 1000;

  /** No {@link Image} starts so, as its first part is never empty. */
  private static final int TAG = 0;

  private final LongMap<Integer> shares = new LongMap<>();
  private final ByteWriter encoded = new ByteWriter().u8(TAG);

  /** A method goes by the id of its name, the first of its {@link Image#symbols}. */
  public void add(long method, int share) {
    shares.put(method, share);
    encoded.signed(method).unsigned(share);
  }

  public int size() {
    return shares.size();
  }

  /** An empty map knows of no cold method. */
  public boolean isCold(long method) {
    return size() > 0 && shares.get(method) == null;
  }

  /** Of the time that the method {@link Sample#charges bore}. An empty map vouches for none. */
  public int shareOf(long method) {
    Integer share = shares.get(method);
    return share != null ? share : 0;
  }

  @Override
  public ClaimSet<World> claims() {
    return new ClaimTree<World>().seal();
  }

  @Override
  public byte[] encode() {
    return encoded.toByteArray();
  }

  /** Tells whether an entry's code, which starts with this byte, is a heat map. */
  public static boolean startsWith(int first) {
    return first == TAG;
  }

  public static HeatMap decode(ByteReader in) {
    HeatMap map = new HeatMap();
    var unusedTag = in.below(TAG + 1);
    while (in.remaining() > 0) {
      map.add(in.signed(), in.below(WHOLE + 1));
    }
    return map;
  }
}
