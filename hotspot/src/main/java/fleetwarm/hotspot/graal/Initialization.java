package fleetwarm.hotspot.graal;

import fleetwarm.hotspot.claims.Initialized;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmLoader;
import java.util.function.Predicate;
import java.util.function.Supplier;
import jdk.graal.compiler.core.common.memory.BarrierType;
import jdk.graal.compiler.core.common.memory.MemoryOrderMode;
import jdk.graal.compiler.core.common.type.IntegerStamp;
import jdk.graal.compiler.hotspot.nodes.type.KlassPointerStamp;
import jdk.graal.compiler.nodes.ConstantNode;
import jdk.graal.compiler.nodes.FixedGuardNode;
import jdk.graal.compiler.nodes.FrameState;
import jdk.graal.compiler.nodes.LogicNode;
import jdk.graal.compiler.nodes.NamedLocationIdentity;
import jdk.graal.compiler.nodes.ValueNode;
import jdk.graal.compiler.nodes.calc.IntegerEqualsNode;
import jdk.graal.compiler.nodes.graphbuilderconf.ClassInitializationPlugin;
import jdk.graal.compiler.nodes.graphbuilderconf.GraphBuilderContext;
import jdk.graal.compiler.nodes.memory.ReadNode;
import jdk.graal.compiler.nodes.memory.address.AddressNode;
import jdk.graal.compiler.nodes.memory.address.OffsetAddressNode;
import jdk.vm.ci.hotspot.HotSpotResolvedObjectType;
import jdk.vm.ci.meta.ConstantPool;
import jdk.vm.ci.meta.DeoptimizationAction;
import jdk.vm.ci.meta.DeoptimizationReason;
import jdk.vm.ci.meta.ResolvedJavaMethod;
import jdk.vm.ci.meta.ResolvedJavaType;
import org.graalvm.word.LocationIdentity;

/**
 * How code deals with a class's initializer. A class that a young process will have initialized by
 * the time it needs the code is claimed. For any other the code checks, and leaves for the
 * interpreter until the initializer has returned. Leaving is slow, so HotSpot discards code that
 * has done it a hundred times, as when the initializer itself calls it in a loop.
 */
final class Initialization implements ClassInitializationPlugin {
  private static final LocationIdentity STATE =
      NamedLocationIdentity.mutable("initialization state");

  private final Vm vm;
  private final Naming naming;
  private final Recording recording;
  private final Predicate<Class<?>> isEarly;

  Initialization(Vm vm, Naming naming, Recording recording, Predicate<Class<?>> isEarly) {
    this.vm = vm;
    this.naming = naming;
    this.recording = recording;
    this.isEarly = isEarly;
  }

  boolean mayClaim(Class<?> type) {
    return VmClass.isInitialized(type)
        && naming.canName(type)
        && (type.isHidden() || isEarly.test(type) || isEarlyEnough(type));
  }

  /** An instance initializes a class itself once no initializer is left to run for it. */
  private boolean isEarlyEnough(Class<?> type) {
    return VmLoader.isQuiet(type.getClassLoader())
        && vm.classOf(type).withInitializers().stream().allMatch(isEarly);
  }

  /** Tells whether the code may count on the class being initialized. */
  boolean claim(Class<?> type) {
    if (type.isArray() || type.isPrimitive()) {
      return true;
    }
    if (!mayClaim(type)) {
      return false;
    }
    recording.claim(new Initialized(naming.type(type)));
    return true;
  }

  @Override
  public boolean apply(
      GraphBuilderContext parser, ResolvedJavaType type, Supplier<FrameState> state) {
    ResolvedJavaMethod user = parser.getMethod();
    // Whoever called a static method has seen to its class.
    if (claim(Vm.mirrorOf(type)) || (user.isStatic() && user.getDeclaringClass().equals(type))) {
      return false;
    }
    ValueNode klass =
        ConstantNode.forConstant(
            KlassPointerStamp.klassNonNull(),
            ((HotSpotResolvedObjectType) type).klass(),
            parser.getMetaAccess(),
            parser.getGraph());
    AddressNode address =
        parser.add(
            new OffsetAddressNode(klass, ConstantNode.forLong(VmClass.STATE, parser.getGraph())));
    // An acquiring read, so that no load of a static moves ahead of it.
    ValueNode read =
        parser.add(
            new ReadNode(
                address,
                STATE,
                IntegerStamp.create(Byte.SIZE),
                BarrierType.NONE,
                MemoryOrderMode.ACQUIRE));
    LogicNode ready =
        parser.add(
            new IntegerEqualsNode(
                read,
                ConstantNode.forIntegerBits(Byte.SIZE, VmClass.INITIALIZED, parser.getGraph())));
    parser.add(
        new FixedGuardNode(
            ready, DeoptimizationReason.Unresolved, DeoptimizationAction.RecompileIfTooManyDeopts));
    return true;
  }

  @Override
  public boolean supportsLazyInitialization(ConstantPool pool) {
    return false;
  }

  /** Graal asks only when it is told to resolve eagerly, which would run initializers. */
  @Override
  public void loadReferencedType(
      GraphBuilderContext parser, ConstantPool pool, int index, int opcode) {
    throw new IllegalStateException("a seeder resolves nothing for the guest");
  }
}
