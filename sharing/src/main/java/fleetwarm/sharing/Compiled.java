package fleetwarm.sharing;

import fleetwarm.claims.ClaimSet;
import java.util.List;

/** Code that was compiled here. Immutable: the transport's thread reads it too. */
public interface Compiled<W> extends Draft.Content {
  ClaimSet<W> claims();

  @Override
  default List<List<byte[]>> parts() {
    return claims().parts();
  }
}
