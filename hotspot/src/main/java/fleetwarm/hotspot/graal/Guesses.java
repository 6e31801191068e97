package fleetwarm.hotspot.graal;

import fleetwarm.hotspot.vm.Vm;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import jdk.graal.compiler.nodes.spi.ProfileProvider;
import jdk.vm.ci.meta.JavaTypeProfile;
import jdk.vm.ci.meta.ProfilingInfo;
import jdk.vm.ci.meta.ResolvedJavaMethod;
import org.jspecify.annotations.Nullable;

/** The profiles that Graal sees: the VM's, without the classes that code had better not bet on. */
final class Guesses implements ProfileProvider {
  private final Naming naming;

  Guesses(Naming naming) {
    this.naming = naming;
  }

  @Override
  public ProfilingInfo getProfilingInfo(ResolvedJavaMethod method) {
    return getProfilingInfo(method, true, true);
  }

  @Override
  public ProfilingInfo getProfilingInfo(ResolvedJavaMethod method, boolean normal, boolean osr) {
    ProfilingInfo real = method.getProfilingInfo(normal, osr);
    InvocationHandler filter =
        (proxy, question, arguments) ->
            switch (question.getName()) {
              case "getTypeProfile" -> filter(real.getTypeProfile((Integer) arguments[0]));
              case "getMethodProfile" -> null;
              default -> question.invoke(real, arguments);
            };
    return (ProfilingInfo)
        Proxy.newProxyInstance(
            Guesses.class.getClassLoader(), new Class<?>[] {ProfilingInfo.class}, filter);
  }

  /** Our own classes never get here in an instance. Other classes that can't be named do. */
  private @Nullable JavaTypeProfile filter(@Nullable JavaTypeProfile profile) {
    if (profile == null) {
      return null;
    }
    List<JavaTypeProfile.ProfiledType> kept = new ArrayList<>();
    double others = profile.getNotRecordedProbability();
    double total = others;
    for (JavaTypeProfile.ProfiledType seen : profile.getTypes()) {
      Class<?> type = Vm.mirrorOf(seen.getType());
      total += Origins.isOurs(type) ? 0 : seen.getProbability();
      if (naming.canBetOn(type)) {
        kept.add(seen);
      } else if (!Origins.isOurs(type)) {
        others += seen.getProbability();
      }
    }
    if (kept.size() == profile.getTypes().length) {
      return profile;
    }
    double scale = total;
    return kept.isEmpty() || scale == 0
        ? null
        : new JavaTypeProfile(
            profile.getNullSeen(),
            others / scale,
            kept.stream()
                .map(
                    seen ->
                        new JavaTypeProfile.ProfiledType(
                            seen.getType(), seen.getProbability() / scale))
                .toArray(JavaTypeProfile.ProfiledType[]::new));
  }
}
