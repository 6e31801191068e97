package fleetwarm.hotspot.graal;

import fleetwarm.claims.ClaimSet;
import fleetwarm.hotspot.instance.MethodSlot;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.CodeCache;
import fleetwarm.hotspot.vm.CompilerHooks;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.List;
import java.util.function.Predicate;
import jdk.graal.compiler.core.common.GraalOptions;
import jdk.graal.compiler.hotspot.CompilerConfigurationFactory;
import jdk.graal.compiler.hotspot.HotSpotBackend;
import jdk.graal.compiler.hotspot.HotSpotGraalCompilerFactory;
import jdk.graal.compiler.loop.phases.LoopSafepointEliminationPhase;
import jdk.graal.compiler.nodes.StructuredGraph;
import jdk.graal.compiler.nodes.graphbuilderconf.InvocationPlugins;
import jdk.graal.compiler.options.OptionValues;
import jdk.graal.compiler.vector.replacements.vectorapi.VectorAPIIntrinsics;
import jdk.vm.ci.hotspot.HotSpotJVMCIRuntime;
import jdk.vm.ci.meta.ResolvedJavaType;

/** The compiler, set up once. Any number of threads may compile with it. */
public final class Graal {
  private static final List<String> NO_INTRINSIC =
      List.of(
          // That reads a call site's target behind the back of Answers.
          "java.lang.invoke.*.getTarget",
          "java.lang.invoke.MethodHandleImpl.profileBoolean",
          "jdk.internal.vm.vector.*.*",
          // These keep to a virtual thread's first carrier, and so get another thread's values.
          "java.lang.Thread.scopedValueCache",
          "java.lang.Thread.setScopedValueCache");

  final Vm vm;
  final Origins origins;
  final Publicity publicity;
  final Machine machine;
  final HotSpotBackend backend;
  final OptionValues options;

  /** What Graal reads once and keeps: its configuration, and the constants in its snippets. */
  final Recording shared = new Recording();

  final Naming sharedNaming;

  /** A method's code and claims. */
  public record Result(ClaimSet<World> claims, byte[] image, CodeCache.Speculations speculations)
      implements MethodSlot.Local {
    @Override
    public byte[] encode() {
      return image;
    }
  }

  /** The patterns are those of {@code --public}. */
  public Graal(Vm vm, Origins origins, List<String> publicPatterns) {
    this.vm = vm;
    this.origins = origins;
    publicity = new Publicity(publicPatterns);
    machine = new Machine(shared);
    sharedNaming = new Naming(vm, origins, shared, null);
    HotSpotJVMCIRuntime jvmci = HotSpotJVMCIRuntime.runtime();
    CompilerHooks.replaceConfig(machine);
    CompilerHooks.replaceMetaAccess(new Exits());
    Answers answers =
        new Answers(
            sharedNaming,
            shared,
            publicity,
            new Initialization(vm, sharedNaming, shared, Graal::isInSnippets));
    CompilerHooks.replaceProviders(
        new StubCatcher(jvmci.getHostJVMCIBackend().getCodeCache(), machine), answers);
    Boxes.claimCacheSize(jvmci.getHostJVMCIBackend().getMetaAccess(), answers);
    options =
        new OptionValues(
            new OptionValues(OptionValues.newOptionMap()),
            // Positions in a vtable differ between processes, so the VM's own stubs look them up.
            GraalOptions.InlineVTableStubs,
            false,
            InvocationPlugins.Options.DisableIntrinsics,
            String.join(",", NO_INTRINSIC),
            VectorAPIIntrinsics.Options.OptimizeVectorAPI,
            false,
            // It misses that a limit at the end of its range wraps around.
            GraalOptions.PartialUnroll,
            false,
            // A long loop without them holds up every collection.
            LoopSafepointEliminationPhase.Options.RemoveLoopSafepoints,
            false);
    CompilerConfigurationFactory configuration =
        CompilerConfigurationFactory.selectFactory("community", options, jvmci);
    backend =
        HotSpotGraalCompilerFactory.createCompiler("fleetwarm", jvmci, options, configuration)
            .getGraalRuntime()
            .getHostBackend();
    trustOwnClasses(backend.getProviders().getGraphBuilderPlugins().getInvocationPlugins());
  }

  /** Snippets count only on the JDK's core, and on the caches of boxes, which instances fill. */
  private static boolean isInSnippets(Class<?> type) {
    return type.getClassLoader() == null;
  }

  /** Graal has intrinsics for its own classes, but expects those to be part of the JDK. */
  private static void trustOwnClasses(InvocationPlugins plugins) {
    Predicate<ResolvedJavaType> own = type -> Origins.isOurs(Vm.mirrorOf(type));
    try {
      java.lang.reflect.Method register =
          plugins.getClass().getMethod("registerIntrinsificationPredicate", Predicate.class);
      register.setAccessible(true);
      register.invoke(plugins, own);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this is another version of Graal", e);
    }
  }

  /**
   * Compiles a method, or throws {@link Unnameable}. The predicate tells which classes an instance
   * will have initialized by the time that the method is hot.
   */
  public Result compile(VmMethod method, Predicate<Class<?>> isEarly) {
    try {
      return new Compile(this, isEarly).run(method, StructuredGraph.AllowAssumptions.YES);
    } catch (Unnameable e) {
      // The hierarchy may have led to a class that no profile would have.
      return new Compile(this, isEarly).run(method, StructuredGraph.AllowAssumptions.NO);
    }
  }
}
