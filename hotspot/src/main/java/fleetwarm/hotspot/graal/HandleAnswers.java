package fleetwarm.hotspot.graal;

import fleetwarm.hotspot.names.TargetOf;
import fleetwarm.hotspot.vm.Vm;
import jdk.vm.ci.meta.JavaConstant;
import jdk.vm.ci.meta.MethodHandleAccessProvider;
import jdk.vm.ci.meta.ResolvedJavaMethod;
import org.jspecify.annotations.Nullable;

/** What Graal learns of the targets of constant method handles. */
record HandleAnswers(MethodHandleAccessProvider real, Naming naming, Initialization initialization)
    implements MethodHandleAccessProvider {
  @Override
  public IntrinsicMethod lookupMethodHandleIntrinsic(ResolvedJavaMethod method) {
    return real.lookupMethodHandleIntrinsic(method);
  }

  @Override
  public @Nullable ResolvedJavaMethod resolveInvokeBasicTarget(
      JavaConstant handle, boolean forceBytecodeGeneration) {
    return resolveLinkToTarget(handle);
  }

  @Override
  public @Nullable ResolvedJavaMethod resolveLinkToTarget(JavaConstant member) {
    Object object = Answers.objectOf(member);
    Naming.Known known = object == null ? null : naming.known(object);
    ResolvedJavaMethod target = object == null || known == null ? null : Vm.mirrorOfTarget(object);
    if (known == null
        || target == null
        || MathCalls.stubOf(target) != null
        || !naming.reach(new TargetOf(known.name()), target)) {
      return null;
    }
    // Inlining it would skip the check that a call makes.
    Class<?> holder = Vm.mirrorOf(target.getDeclaringClass());
    return !target.isStatic() || initialization.claim(holder) ? target : null;
  }
}
