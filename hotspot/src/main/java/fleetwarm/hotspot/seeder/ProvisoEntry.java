package fleetwarm.hotspot.seeder;

import fleetwarm.claims.ClaimSet;
import fleetwarm.claims.ClaimTree;
import fleetwarm.hotspot.fingerprint.Proviso;
import fleetwarm.hotspot.names.World;
import fleetwarm.sharing.Compiled;

/** A proviso in the form in which it is published. */
record ProvisoEntry(Proviso proviso) implements Compiled<World> {
  @Override
  public ClaimSet<World> claims() {
    return new ClaimTree<World>().seal();
  }

  @Override
  public byte[] encode() {
    return proviso.encode();
  }
}
