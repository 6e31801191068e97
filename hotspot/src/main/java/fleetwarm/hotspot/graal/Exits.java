package fleetwarm.hotspot.graal;

import jdk.vm.ci.hotspot.HotSpotJVMCIRuntime;
import jdk.vm.ci.hotspot.HotSpotMetaAccessProvider;
import jdk.vm.ci.meta.DeoptimizationAction;
import jdk.vm.ci.meta.DeoptimizationReason;
import jdk.vm.ci.meta.JavaConstant;

/**
 * How code leaves for the interpreter when it meets what its profile never saw. Graal would have
 * the VM discard it at once. But a young process takes many paths just once, so here the VM only
 * counts such exits, and discards code that takes a hundred before its instance has cleared the
 * count.
 */
final class Exits extends HotSpotMetaAccessProvider {
  Exits() {
    super(HotSpotJVMCIRuntime.runtime());
  }

  @Override
  public JavaConstant encodeDeoptActionAndReason(
      DeoptimizationAction action, DeoptimizationReason reason, int debugId) {
    // By this reason Graal tells which tests it can leave to the processor's own check of
    // addresses.
    if (action == DeoptimizationAction.None || reason == DeoptimizationReason.NullCheckException) {
      return super.encodeDeoptActionAndReason(action, reason, debugId);
    }
    // The VM counts only for some reasons. C2 has the least use for this one.
    return super.encodeDeoptActionAndReason(
        DeoptimizationAction.RecompileIfTooManyDeopts,
        DeoptimizationReason.ArrayStoreException,
        debugId);
  }
}
