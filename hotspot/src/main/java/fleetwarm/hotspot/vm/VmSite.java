package fleetwarm.hotspot.vm;

import java.util.Set;
import jdk.vm.ci.meta.ResolvedJavaMethod;
import org.jspecify.annotations.Nullable;

/** One instruction whose meaning the VM works out when it first runs. */
public final class VmSite {
  private static final String LAMBDAS = "java/lang/invoke/LambdaMetafactory.metafactory";

  /** These only assemble method handles and classes, and run none of the guest's code. */
  private static final Set<String> QUIET_BOOTSTRAPS =
      Set.of(
          LAMBDAS,
          "java/lang/invoke/StringConcatFactory.makeConcatWithConstants",
          "java/lang/runtime/ObjectMethods.bootstrap",
          "java/lang/runtime/SwitchBootstraps.typeSwitch");

  private final VmClass holder;
  private final Bytecode code;
  private final int bci;
  private final int opcode;

  VmSite(VmClass holder, Bytecode code, int bci) {
    this.holder = holder;
    this.code = code;
    this.bci = bci;
    opcode = code.u1(bci);
  }

  /** The object that the VM passes to this call as a hidden argument, once the call is linked. */
  public @Nullable Object appendix() {
    return opcode == Bytecode.INVOKEDYNAMIC || opcode == Bytecode.INVOKEVIRTUAL
        ? Natives.appendixOf(holder.pool.address, code.operand(bci), opcode)
        : null;
  }

  /** The method that a dynamic call, or one through a method handle, was linked to. */
  public @Nullable CallTarget callee() {
    if (opcode != Bytecode.INVOKEDYNAMIC && !isHandleCall()) {
      return null;
    }
    ResolvedJavaMethod callee = Natives.calleeOf(holder.pool.address, code.operand(bci), opcode);
    return callee == null ? null : holder.vm.callTargetOf(callee);
  }

  /** What this {@code ldc} pushes, once it has run. */
  public @Nullable Object constant() {
    return opcode == Bytecode.LDC || opcode == Bytecode.LDC_W
        ? Natives.resolvedConstant(holder.pool.address, code.operand(bci))
        : null;
  }

  public boolean loadsLiteral() {
    return holder.pool.isString(code.poolIndex(bci, holder.pool));
  }

  public boolean loadsComputedConstant() {
    return holder.pool.isDynamic(code.poolIndex(bci, holder.pool));
  }

  /** Links a call before it first runs, if the guest cannot tell. */
  public void link() {
    if (!VmLoader.isQuiet(holder.mirror().getClassLoader()) || !holder.isCurrent()) {
      return;
    }
    if (opcode == Bytecode.INVOKEDYNAMIC && hasQuietBootstrap()) {
      Natives.poolIndexOfDynamic(holder.pool.address, code.operand(bci), true);
    } else if (isHandleCall()) {
      Natives.linkHandleCall(holder.pool.address, code.operand(bci));
    }
  }

  private boolean isHandleCall() {
    if (opcode < Bytecode.INVOKEVIRTUAL || opcode >= Bytecode.INVOKEINTERFACE) {
      return false;
    }
    String member = holder.pool.memberAt(code.poolIndex(bci, holder.pool));
    return member.startsWith("java/lang/invoke/MethodHandle.")
        || member.startsWith("java/lang/invoke/VarHandle.");
  }

  private boolean hasQuietBootstrap() {
    int index = code.poolIndex(bci, holder.pool);
    String bootstrap = holder.pool.bootstrapAt(index);
    if (bootstrap == null || !QUIET_BOOTSTRAPS.contains(bootstrap)) {
      return false;
    }
    if (!bootstrap.equals(LAMBDAS)) {
      return true;
    }
    // Making a lambda's class initializes its interfaces, if they have default methods.
    String descriptor = holder.pool.descriptorAt(index);
    String name = descriptor.substring(descriptor.lastIndexOf(')') + 2, descriptor.length() - 1);
    Class<?> implemented = holder.vm.loaderOf(holder.mirror()).load(name.replace('/', '.'));
    return implemented != null && !holder.vm.classOf(implemented).hasInitializerToRun();
  }
}
