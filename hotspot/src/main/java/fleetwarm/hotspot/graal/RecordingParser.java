package fleetwarm.hotspot.graal;

import fleetwarm.hotspot.claims.SameBytecode;
import fleetwarm.hotspot.instance.Instance;
import fleetwarm.hotspot.names.AtSite;
import fleetwarm.hotspot.names.Literal;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmSite;
import java.util.Objects;
import jdk.graal.compiler.bytecode.Bytecodes;
import jdk.graal.compiler.bytecode.Bytes;
import jdk.graal.compiler.hotspot.HotSpotBytecodeParser;
import jdk.graal.compiler.hotspot.HotSpotGraphBuilderInstance;
import jdk.graal.compiler.hotspot.HotSpotGraphBuilderPhase;
import jdk.graal.compiler.java.BciBlockMapping;
import jdk.graal.compiler.java.BytecodeParser;
import jdk.graal.compiler.java.FrameStateBuilder;
import jdk.graal.compiler.java.GraphBuilderPhase;
import jdk.graal.compiler.nodes.CallTargetNode;
import jdk.graal.compiler.nodes.CallTargetNode.InvokeKind;
import jdk.graal.compiler.nodes.FixedWithNextNode;
import jdk.graal.compiler.nodes.StructuredGraph;
import jdk.graal.compiler.nodes.ValueNode;
import jdk.graal.compiler.nodes.graphbuilderconf.GraphBuilderConfiguration;
import jdk.graal.compiler.nodes.graphbuilderconf.InlineInvokePlugin;
import jdk.graal.compiler.nodes.graphbuilderconf.IntrinsicContext;
import jdk.graal.compiler.nodes.java.MethodCallTargetNode;
import jdk.graal.compiler.nodes.spi.CoreProviders;
import jdk.graal.compiler.phases.OptimisticOptimizations;
import jdk.vm.ci.meta.ExceptionHandler;
import jdk.vm.ci.meta.JavaConstant;
import jdk.vm.ci.meta.JavaField;
import jdk.vm.ci.meta.JavaKind;
import jdk.vm.ci.meta.JavaMethod;
import jdk.vm.ci.meta.JavaType;
import jdk.vm.ci.meta.JavaTypeProfile;
import jdk.vm.ci.meta.ResolvedJavaMethod;
import jdk.vm.ci.meta.ResolvedJavaType;
import jdk.vm.ci.meta.Signature;
import org.jspecify.annotations.Nullable;

/**
 * Graal's reader of bytecode, which here claims each method that it reads and all that they name.
 */
final class RecordingParser extends HotSpotBytecodeParser {
  private final Compile compile;
  private final Naming naming;
  private boolean callsInheritedMethod;

  private RecordingParser(
      GraphBuilderPhase.Instance builder,
      StructuredGraph graph,
      BytecodeParser parent,
      ResolvedJavaMethod method,
      int entryBci,
      IntrinsicContext intrinsic,
      Compile compile) {
    super(builder, graph, parent, method, entryBci, intrinsic);
    this.compile = compile;
    naming = compile.naming;
  }

  /** The phase that runs this parser. */
  static final class Phase extends HotSpotGraphBuilderPhase {
    private final Compile compile;

    Phase(GraphBuilderConfiguration config, Compile compile) {
      super(config);
      this.compile = compile;
    }

    @Override
    public GraphBuilderPhase copyWithConfig(GraphBuilderConfiguration config) {
      return new Phase(config, compile);
    }

    @Override
    protected Instance createInstance(
        CoreProviders providers,
        GraphBuilderConfiguration config,
        OptimisticOptimizations optimism,
        IntrinsicContext initial) {
      return new HotSpotGraphBuilderInstance(providers, config, optimism, initial) {
        @Override
        protected BytecodeParser createBytecodeParser(
            StructuredGraph graph,
            BytecodeParser parent,
            ResolvedJavaMethod method,
            int entryBci,
            IntrinsicContext intrinsic) {
          return new RecordingParser(this, graph, parent, method, entryBci, intrinsic, compile);
        }
      };
    }
  }

  @Override
  protected void build(FixedWithNextNode start, FrameStateBuilder state) {
    compile.recording.within(
        getMethod(),
        () -> {
          super.build(start, state);
          claimMethod(getMethod());
        });
  }

  @Override
  protected InlineInvokePlugin.@Nullable InlineInfo tryInline(
      ValueNode[] arguments, ResolvedJavaMethod callee) {
    if (!naming.canBetOn(Vm.mirrorOf(callee.getDeclaringClass()))) {
      return null;
    }
    InlineInvokePlugin.InlineInfo result = super.tryInline(arguments, callee);
    byte[] code = callee.getCode();
    // Graal inlines a getter without parsing it.
    if (result != null
        && code != null
        && code.length == 5
        && (code[1] & 0xFF) == Bytecodes.GETFIELD) {
      getGraph().recordMethod(callee);
      compile.recording.within(
          callee,
          () -> {
            claimMethod(callee);
            mentionField(callee, Bytes.beU2(code, 2), Bytecodes.GETFIELD);
          });
    }
    return result;
  }

  /** An intrinsic would throw from the caller's frame, so a call that has thrown stays a call. */
  @Override
  protected boolean tryInvocationPlugin(
      InvokeKind kind, ValueNode[] arguments, ResolvedJavaMethod callee, JavaKind result) {
    return !needsExplicitException() && super.tryInvocationPlugin(kind, arguments, callee, result);
  }

  /** Called after the parse, since more of the types may have been loaded during it. */
  private void claimMethod(ResolvedJavaMethod parsed) {
    compile.recording.claim(
        new SameBytecode(naming.method(parsed), compile.declared(parsed).digest()));
    Signature signature = parsed.getSignature();
    mention(parsed, signature.getReturnType(parsed.getDeclaringClass()));
    for (int i = 0; i < signature.getParameterCount(false); i++) {
      mention(parsed, signature.getParameterType(i, parsed.getDeclaringClass()));
    }
  }

  @Override
  protected void createExceptionDispatch(BciBlockMapping.ExceptionDispatchBlock block) {
    super.createExceptionDispatch(block);
    for (ExceptionHandler handler : getMethod().getExceptionHandlers()) {
      mention(getMethod(), handler.getCatchType());
    }
  }

  @Override
  protected JavaType lookupType(int index, int opcode) {
    JavaType type = super.lookupType(index, opcode);
    mention(getMethod(), type);
    return type;
  }

  @Override
  protected JavaField lookupField(int index, int opcode) {
    JavaField field = super.lookupField(index, opcode);
    mentionField(getMethod(), index, opcode);
    return field;
  }

  private void mentionField(ResolvedJavaMethod user, int index, int opcode) {
    mention(user, user.getConstantPool().lookupReferencedType(index, opcode));
    mention(user, user.getConstantPool().lookupField(index, user, opcode).getType());
  }

  @Override
  protected JavaMethod lookupMethodInPool(int index, int opcode) {
    JavaMethod target = super.lookupMethodInPool(index, opcode);
    if (!(target instanceof ResolvedJavaMethod callee)) {
      return target;
    }
    if (opcode != Bytecodes.INVOKEDYNAMIC) {
      mention(getMethod(), getMethod().getConstantPool().lookupReferencedType(index, opcode));
    }
    VmSite site = site();
    Object appendix = site.appendix();
    if (appendix != null
        || getConstantReflection().getMethodHandleAccess().lookupMethodHandleIntrinsic(callee)
            != null) {
      require(naming.reach(here(AtSite.Linkage.CALLEE), callee), callee);
    } else if (opcode == Bytecodes.INVOKEDYNAMIC) {
      require(false, callee);
    }
    if (appendix != null) {
      require(
          naming.reach(here(AtSite.Linkage.APPENDIX), appendix, Naming.Openness.PRIVATE),
          appendix.getClass());
    }
    mention(callee, callee.getSignature().getReturnType(callee.getDeclaringClass()));
    return target;
  }

  /** The type of a call's result is looked up by the caller's loader. */
  @Override
  public MethodCallTargetNode createMethodCallTarget(
      CallTargetNode.InvokeKind kind,
      ResolvedJavaMethod callee,
      ValueNode[] arguments,
      JavaType result,
      JavaTypeProfile profile) {
    mention(getMethod(), result);
    return super.createMethodCallTarget(kind, callee, arguments, result, profile);
  }

  @Override
  protected void genInvokeInterface(JavaType named, JavaMethod callee) {
    callsInheritedMethod = !callee.getDeclaringClass().equals(named);
    super.genInvokeInterface(named, callee);
  }

  /**
   * A receiver must have the interface that the call names. Finding the target shows only that it
   * has the one that declares the method.
   */
  @Override
  protected boolean needsIncompatibleClassChangeErrorCheck() {
    return callsInheritedMethod;
  }

  @Override
  protected Object lookupConstant(int index, int opcode, boolean mayRunBootstrap) {
    Object constant = super.lookupConstant(index, opcode, false);
    if (constant instanceof JavaType type) {
      mention(getMethod(), type);
    } else if (constant instanceof JavaConstant value) {
      Object object = Answers.objectOf(value);
      if (object == null) {
        require(!site().loadsComputedConstant(), "a computed constant");
      } else if (site().loadsLiteral()) {
        require(
            naming.reach(new Literal((String) object), object, Naming.Openness.LITERAL),
            "a long literal");
      } else {
        require(
            naming.reach(here(AtSite.Linkage.CONSTANT), object, Naming.Openness.PRIVATE),
            object.getClass());
      }
    }
    return constant;
  }

  private void mention(ResolvedJavaMethod user, @Nullable JavaType type) {
    if (type instanceof ResolvedJavaType resolved) {
      naming.mention(Vm.mirrorOf(user.getDeclaringClass()), Vm.mirrorOf(resolved));
    }
  }

  private VmSite site() {
    return Objects.requireNonNull(compile.declared(getMethod()).siteAt(bci()));
  }

  private Name here(AtSite.Linkage linkage) {
    return new AtSite(linkage, naming.method(getMethod()), bci());
  }

  private static void require(boolean named, Object what) {
    if (!named) {
      throw new Unnameable("constant", what);
    }
  }
}
