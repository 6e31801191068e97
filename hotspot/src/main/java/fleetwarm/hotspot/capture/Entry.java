package fleetwarm.hotspot.capture;

import fleetwarm.claims.ClaimSet;
import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.names.Routine;
import fleetwarm.hotspot.names.World;
import fleetwarm.sharing.Compiled;

/** What a seeder publishes of one compile. It refers to nothing of the service's. */
public record Entry(Routine routine, ClaimSet<World> claims, Image image)
    implements Compiled<World> {
  @Override
  public byte[] encode() {
    return image.encode();
  }
}
