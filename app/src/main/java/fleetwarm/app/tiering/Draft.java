package fleetwarm.app.tiering;

import fleetwarm.claims.ClaimSet;
import org.jspecify.annotations.Nullable;

/** Code that was compiled here, until it is published or another's has made that needless. */
final class Draft {
  final int lot;
  final long wantedNs;
  final Payload payload;

  private final String name;
  private final long hotness;
  private volatile @Nullable ClaimSet<?> claims;

  Draft(Unit unit, Payload payload, ClaimSet<?> claims) {
    this.lot = unit.lot;
    this.wantedNs = unit.wantedNs;
    this.payload = payload;
    this.name = unit.name;
    this.hotness = unit.heat;
    this.claims = claims;
  }

  boolean isPending() {
    return claims != null;
  }

  void withdraw() {
    claims = null;
  }

  void publishTo(Cache cache) {
    ClaimSet<?> pending = claims;
    claims = null;
    if (pending != null) {
      cache.publish(name, hotness, payload.write(), pending.parts());
    }
  }
}
