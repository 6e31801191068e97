package fleetwarm.hotspot.handover;

import fleetwarm.hotspot.heat.HeatMap;
import fleetwarm.hotspot.heat.Sample;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.HashMap;
import java.util.Map;

/** Code is local unless it has a seeder's share. */
final class FakeHoldings implements Holdings {
  final Map<Integer, Integer> seedersShares = new HashMap<>();
  final Map<Long, Integer> optimizedCode = new HashMap<>();

  /** A thousand samples, of which so many are in this code. */
  static Window windowWith(int code, int charges) {
    Window window = new Window();
    for (int i = 0; i < 1000; i++) {
      window.add(new Sample(i < charges ? new int[] {code} : new int[0], 1));
    }
    return window;
  }

  @Override
  public int seedersShareOf(int compileId) {
    return seedersShares.getOrDefault(compileId, HeatMap.WHOLE);
  }

  @Override
  public int optimizedCodeOf(long method) {
    return optimizedCode.getOrDefault(method, 0);
  }

  @Override
  public boolean hasHeatMap() {
    return true;
  }

  @Override
  public boolean hasServedAny() {
    return true;
  }

  @Override
  public boolean serves(long method) {
    return true;
  }

  @Override
  public void release(VmMethod method) {}
}
