package fleetwarm.hotspot.graal;

import fleetwarm.claims.Claim;
import fleetwarm.claims.ClaimSet;
import fleetwarm.claims.ClaimTree;
import fleetwarm.hotspot.claims.Initialized;
import fleetwarm.hotspot.claims.NameClaim;
import fleetwarm.hotspot.claims.Present;
import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.names.World;
import fleetwarm.hotspot.vm.CodeCache;
import fleetwarm.hotspot.vm.CompilerHooks;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import jdk.graal.compiler.api.replacements.SnippetReflectionProvider;
import jdk.graal.compiler.code.CompilationResult;
import jdk.graal.compiler.core.GraalCompiler;
import jdk.graal.compiler.core.common.spi.MetaAccessExtensionProvider;
import jdk.graal.compiler.debug.DebugContext;
import jdk.graal.compiler.hotspot.HotSpotCompiledCodeBuilder;
import jdk.graal.compiler.hotspot.meta.HotSpotMetaAccessExtensionProvider;
import jdk.graal.compiler.hotspot.meta.HotSpotProviders;
import jdk.graal.compiler.hotspot.meta.HotSpotSnippetReflectionProvider;
import jdk.graal.compiler.lir.asm.CompilationResultBuilderFactory;
import jdk.graal.compiler.nodes.StructuredGraph;
import jdk.graal.compiler.nodes.graphbuilderconf.GraphBuilderConfiguration;
import jdk.graal.compiler.phases.OptimisticOptimizations;
import jdk.graal.compiler.phases.PhaseSuite;
import jdk.graal.compiler.phases.common.CanonicalizerPhase;
import jdk.graal.compiler.phases.common.inlining.InliningPhase;
import jdk.graal.compiler.phases.tiers.HighTierContext;
import jdk.graal.compiler.phases.tiers.Suites;
import jdk.vm.ci.hotspot.HotSpotCompilationRequest;
import jdk.vm.ci.hotspot.HotSpotResolvedJavaMethod;
import jdk.vm.ci.hotspot.HotSpotSpeculationLog;
import jdk.vm.ci.meta.JavaConstant;
import jdk.vm.ci.meta.ProfilingInfo;
import jdk.vm.ci.meta.ResolvedJavaMethod;
import jdk.vm.ci.meta.ResolvedJavaType;
import jdk.vm.ci.runtime.JVMCICompiler;
import org.jspecify.annotations.Nullable;

/** One run of Graal over one method, with providers that record. */
final class Compile {
  final Recording recording = new Recording();
  final Naming naming;
  private final Graal graal;
  private final Initialization initialization;

  Compile(Graal graal, Predicate<Class<?>> isEarly) {
    this.graal = graal;
    naming = new Naming(graal.vm, graal.origins, recording, graal.sharedNaming);
    initialization = new Initialization(graal.vm, naming, recording, isEarly);
  }

  VmMethod declared(ResolvedJavaMethod method) {
    if (graal.vm.callTargetOf(method) instanceof VmMethod declared) {
      return declared;
    }
    throw new Unnameable("method", method.format("%H.%n"));
  }

  Graal.Result run(VmMethod root, StructuredGraph.AllowAssumptions assumptions) {
    ResolvedJavaMethod method = CompilerHooks.mirrorOf(root);
    if (method.isStatic()) {
      // Threads that find code for a static method no longer wait for its class.
      recording.claim(new Initialized(naming.type(root.holder().mirror())));
    }
    HotSpotSpeculationLog log = (HotSpotSpeculationLog) method.getSpeculationLog();
    log.collectFailedSpeculations();
    StructuredGraph graph =
        new StructuredGraph.Builder(
                graal.options, DebugContext.disabled(graal.options), assumptions)
            .method(method)
            .speculationLog(log)
            .profileProvider(new Guesses(naming))
            .build();
    CompilationResult result = optimize(graph);
    // Snippets leave no frames, and instances don't have them.
    Arrays.asList(result.getMethods())
        .replaceAll(
            inlined -> Origins.isOurs(Vm.mirrorOf(inlined.getDeclaringClass())) ? method : inlined);
    CodeCache.Speculations speculations = CompilerHooks.speculationsOf(log);
    Capture capture = new Capture(graal.machine, new Pointers(result, naming, graal.machine));
    HotSpotCompilationRequest unnumbered =
        new HotSpotCompilationRequest(
            (HotSpotResolvedJavaMethod) method, JVMCICompiler.INVOCATION_ENTRY_BCI, 0, -1);
    Image image =
        capture.of(
            HotSpotCompiledCodeBuilder.createCompiledCode(
                graal.backend.getCodeCache(), method, unnumbered, result, graal.options),
            speculations.reasons().length);
    return new Graal.Result(
        claimsOf(result.getMethods(), capture.symbols()), image.encode(), speculations);
  }

  private CompilationResult optimize(StructuredGraph graph) {
    HotSpotProviders stock = graal.backend.getProviders();
    ProfilingInfo profile =
        graph.getProfileProvider().getProfilingInfo(graph.method(), true, false);
    CompilationResult result =
        GraalCompiler.compile(
            new GraalCompiler.Request<>(
                graph,
                graph.method(),
                recordingProviders(stock),
                graal.backend,
                parser(stock),
                new OptimisticOptimizations(profile, graal.options),
                profile,
                phases(stock),
                stock.getSuites().getDefaultLIRSuites(graal.options),
                new CompilationResult(graph.compilationId()),
                CompilationResultBuilderFactory.Default,
                false));
    profile.setCompilerIRSize(StructuredGraph.class, graph.getNodeCount());
    return result;
  }

  private HotSpotProviders recordingProviders(HotSpotProviders stock) {
    Answers answers = new Answers(naming, recording, graal.publicity, initialization);
    MetaAccessExtensionProvider allocations =
        new HotSpotMetaAccessExtensionProvider(answers) {
          @Override
          public boolean canConstantFoldDynamicAllocation(ResolvedJavaType type) {
            return initialization.claim(Vm.mirrorOf(type));
          }
        };
    SnippetReflectionProvider literalsOnly =
        new HotSpotSnippetReflectionProvider(
            graal.backend.getRuntime(), answers, stock.getWordTypes()) {
          @Override
          public <T> @Nullable T asObject(Class<T> type, JavaConstant constant) {
            Object object = Answers.objectOf(constant);
            Naming.Known known =
                object == null || object instanceof Class ? null : naming.known(object);
            return known == null || known.openness() == Naming.Openness.LITERAL
                ? super.asObject(type, constant)
                : null;
          }
        };
    return new HotSpotProviders(
        stock.getMetaAccess(),
        stock.getCodeCache(),
        answers,
        stock.getConstantFieldProvider(),
        stock.getForeignCalls(),
        stock.getLowerer(),
        stock.getReplacements(),
        stock.getSuites(),
        stock.getRegisters(),
        literalsOnly,
        stock.getWordTypes(),
        stock.getStampProvider(),
        stock.getPlatformConfigurationProvider(),
        allocations,
        stock.getLoopsDataProvider(),
        stock.getConfig(),
        unknownHash -> null);
  }

  private PhaseSuite<HighTierContext> parser(HotSpotProviders stock) {
    GraphBuilderConfiguration.Plugins plugins =
        new GraphBuilderConfiguration.Plugins(stock.getGraphBuilderPlugins());
    plugins.setClassInitializationPlugin(initialization);
    plugins.prependNodePlugin(new HandleCalls());
    plugins.prependNodePlugin(new MathCalls());
    GraphBuilderConfiguration config = GraphBuilderConfiguration.getDefault(plugins);
    PhaseSuite<HighTierContext> suite = new PhaseSuite<>();
    suite.appendPhase(
        new RecordingParser.Phase(
            stock.getConfig().alwaysSafeConstructors ? config.withAlwaysSafeConstructors() : config,
            this));
    suite.appendPhase(new LateFields(naming));
    return suite;
  }

  private Suites phases(HotSpotProviders stock) {
    Suites suites =
        stock
            .getSuites()
            .getDefaultSuites(graal.options, stock.getLowerer().getTarget().arch)
            .copy();
    Boxes.keepIdentity(suites.getHighTier());
    suites
        .getHighTier()
        .findPhase(InliningPhase.class)
        .set(new InliningPhase(new Inlining(naming), CanonicalizerPhase.create()));
    return suites;
  }

  private ClaimSet<World> claimsOf(ResolvedJavaMethod[] inlined, List<Name> symbols) {
    List<Collection<Claim<World>>> groups = new ArrayList<>(List.of(graal.shared.general()));
    for (ResolvedJavaMethod method : inlined) {
      if (recording.of(method).isEmpty()
          && !graal
              .backend
              .getProviders()
              .getReplacements()
              .hasSubstitution(method, graal.options)) {
        throw new Unnameable("method", method.format("%H.%n, which was inlined unread"));
      }
      groups.add(recording.of(method));
    }
    groups.add(recording.general());
    ClaimTree<World> tree = new ClaimTree<>();
    Set<Name> unclaimed = new LinkedHashSet<>(symbols);
    for (Collection<Claim<World>> group : groups) {
      tree.enter();
      for (Claim<World> claim : group) {
        tree.add(claim);
        if (claim instanceof NameClaim about) {
          unclaimed.remove(about.subject());
        }
      }
      tree.exit();
    }
    unclaimed.forEach(name -> tree.add(new Present(name)));
    return tree.seal();
  }
}
