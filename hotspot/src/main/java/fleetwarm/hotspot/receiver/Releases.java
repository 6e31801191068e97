package fleetwarm.hotspot.receiver;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.handover.Holdings;
import fleetwarm.hotspot.heat.HeatMap;
import fleetwarm.hotspot.install.MethodState;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.sharing.Sharing;

/** Gives up the methods that are handed to the JVM's own compilers. */
final class Releases implements Holdings {
  private final Sharing<World> sharing;
  private final Losses losses;

  Releases(Sharing<World> sharing, Losses losses) {
    this.sharing = sharing;
    this.losses = losses;
  }

  @Override
  public int seedersShareOf(int compileId) {
    long name = losses.nameOfCode(compileId);
    return name == 0 ? HeatMap.WHOLE : losses.heat.map().shareOf(name);
  }

  @Override
  public boolean hasHeatMap() {
    return losses.heat.map().size() > 0;
  }

  @Override
  public int optimizedCodeOf(long method) {
    return MethodState.levelOf(method) == Header.TOP_LEVEL ? MethodState.compileIdOf(method) : 0;
  }

  @Override
  public boolean hasServedAny() {
    return losses.hasWatchedAny();
  }

  @Override
  public boolean serves(long method) {
    return losses.numberOfServed(method) >= 0;
  }

  @Override
  public void release(VmMethod method) {
    int number = losses.numberOfServed(method.id());
    losses.release(number, method);
    if (number >= 0) {
      sharing.unwant(number);
    }
  }
}
