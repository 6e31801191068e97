package fleetwarm.hotspot.graal;

import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.vm.CompilerHooks;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import jdk.graal.compiler.code.CompilationResult;
import jdk.vm.ci.code.BytecodePosition;
import jdk.vm.ci.code.site.ConstantReference;
import jdk.vm.ci.code.site.DataPatch;
import jdk.vm.ci.code.site.Infopoint;
import jdk.vm.ci.hotspot.HotSpotMetaspaceConstant;
import jdk.vm.ci.meta.Assumptions;
import jdk.vm.ci.meta.ResolvedJavaMethod;
import jdk.vm.ci.meta.ResolvedJavaType;
import jdk.vm.ci.meta.VMConstant;

/** Names the classes, methods and objects that a method's finished code refers to. */
final class Pointers implements Capture.Namer {
  private final Naming naming;
  private final Machine machine;
  private final Map<Long, Supplier<Name>> byAddress = new HashMap<>();

  Pointers(CompilationResult code, Naming naming, Machine machine) {
    this.naming = naming;
    this.machine = machine;
    Arrays.stream(code.getMethods()).forEach(this::add);
    if (code.getAssumptions() != null) {
      Arrays.stream(code.getAssumptions()).forEach(this::addAssumption);
    }
    code.getInfopoints().forEach(this::addSite);
    for (DataPatch patch : code.getDataPatches()) {
      if (patch.reference instanceof ConstantReference reference) {
        addConstant(reference.getConstant());
      }
    }
    ByteBuffer data =
        ByteBuffer.allocate(code.getDataSection().getSectionSize()).order(ByteOrder.nativeOrder());
    code.getDataSection().buildDataSection(data, (position, constant) -> addConstant(constant));
  }

  @Override
  public Name pointer(long address, boolean foreign) {
    if (foreign) {
      return machine.calleeAt(address);
    }
    Supplier<Name> name = byAddress.get(address);
    if (name == null) {
      throw new Unnameable("address", "in a description");
    }
    return name.get();
  }

  @Override
  public Name object(Object object) {
    return naming.object(object);
  }

  private void addAssumption(Assumptions.Assumption assumption) {
    if (assumption instanceof Assumptions.NoFinalizableSubclass none) {
      add(none.receiverType);
    } else if (assumption instanceof Assumptions.LeafType leaf) {
      add(leaf.context);
    } else if (assumption instanceof Assumptions.ConcreteSubtype sole) {
      add(sole.context);
      add(sole.subtype);
    } else if (assumption instanceof Assumptions.ConcreteMethod sole) {
      add(sole.context);
      add(sole.impl);
    }
  }

  private void addSite(Infopoint site) {
    if (site instanceof jdk.vm.ci.code.site.Call call
        && call.target instanceof ResolvedJavaMethod callee) {
      add(callee);
    }
    if (site.debugInfo == null) {
      return;
    }
    for (BytecodePosition frame = site.debugInfo.getBytecodePosition();
        frame != null;
        frame = frame.getCaller()) {
      add(frame.getMethod());
    }
    if (site.debugInfo.getVirtualObjectMapping() != null) {
      Arrays.stream(site.debugInfo.getVirtualObjectMapping())
          .forEach(object -> add(object.getType()));
    }
  }

  private void addConstant(VMConstant constant) {
    if (constant instanceof HotSpotMetaspaceConstant metadata
        && metadata.asResolvedJavaType() != null) {
      add(metadata.asResolvedJavaType());
    } else if (constant instanceof HotSpotMetaspaceConstant metadata) {
      add(metadata.asResolvedJavaMethod());
    }
  }

  private void add(ResolvedJavaType type) {
    Class<?> mirror = Vm.mirrorOf(type);
    byAddress.putIfAbsent(VmClass.addressOf(mirror), () -> naming.type(mirror));
  }

  private void add(ResolvedJavaMethod method) {
    byAddress.putIfAbsent(CompilerHooks.addressOf(method), () -> naming.method(method));
  }
}
