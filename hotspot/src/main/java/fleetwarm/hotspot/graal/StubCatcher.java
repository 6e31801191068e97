package fleetwarm.hotspot.graal;

import fleetwarm.hotspot.names.Name;
import jdk.vm.ci.code.CodeCacheProvider;
import jdk.vm.ci.code.CompiledCode;
import jdk.vm.ci.code.InstalledCode;
import jdk.vm.ci.hotspot.HotSpotCodeCacheProvider;
import jdk.vm.ci.hotspot.HotSpotJVMCIRuntime;
import jdk.vm.ci.meta.ResolvedJavaMethod;
import jdk.vm.ci.meta.SpeculationLog;
import org.jspecify.annotations.Nullable;

/** Graal compiles and installs each of its stubs when code first calls it. This names them. */
final class StubCatcher extends HotSpotCodeCacheProvider implements Capture.Namer {
  private final Machine machine;

  StubCatcher(CodeCacheProvider real, Machine machine) {
    super(HotSpotJVMCIRuntime.runtime(), real.getTarget(), real.getRegisterConfig());
    this.machine = machine;
  }

  /** What is installed here has markers in it and never runs. It only has an address of its own. */
  @Override
  public InstalledCode installCode(
      @Nullable ResolvedJavaMethod method,
      CompiledCode code,
      InstalledCode unused,
      SpeculationLog log,
      boolean isDefault) {
    if (method != null) {
      throw new IllegalStateException("a method's code goes in through the gate");
    }
    Capture capture = new Capture(machine, this);
    byte[] image = capture.of(code, 0).encode();
    InstalledCode installed = super.installCode(null, code, unused, log, isDefault);
    machine.addStub(
        installed.getStart(),
        new fleetwarm.hotspot.names.Stub(installed.getName(), capture.symbols(), image));
    return installed;
  }

  /** Whether a profiler is attached to the seeder is no matter for instances. */
  @Override
  public boolean shouldDebugNonSafepoints() {
    return false;
  }

  @Override
  public Name pointer(long address, boolean foreign) {
    return machine.calleeAt(address);
  }

  @Override
  public Name object(Object object) {
    throw new Unnameable("object", "in a stub");
  }
}
