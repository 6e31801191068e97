package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.capture.Capturer;
import fleetwarm.hotspot.heritage.Heir;
import fleetwarm.hotspot.install.Discards;
import fleetwarm.hotspot.install.MethodState;
import fleetwarm.hotspot.install.OwnCode;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.names.Routine;
import fleetwarm.hotspot.record.Steering;
import fleetwarm.hotspot.record.VmProfile;
import fleetwarm.hotspot.vm.Exclusions;
import fleetwarm.hotspot.vm.Marking;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmCompilers;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.sharing.Division;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers a plan from this JVM, and passes its requests to the compilers. */
record LiveJit(Vm vm, Capturer capturer, Heir heir, Division division) implements Jit {
  /** With fewer, a loop is over before an instance could give its method any code. */
  private static final int SOME_CALLS = 3;

  /** As in HotSpot's own thresholds. */
  private static final int TURNS_PER_CALL = 8;

  @Override
  public List<Method> methods(long leastHeat) {
    List<Method> methods = new ArrayList<>();
    for (Class<?> type : vm.loadedClasses()) {
      if (!type.isArray() && !type.isPrimitive() && VmClass.isLinked(type) && !OwnCode.has(type)) {
        VmClass linked = vm.classOf(type);
        for (int i = 0; i < linked.methodCount(); i++) {
          VmMethod method = linked.method(i);
          if (method.hasCode() || heatOf(method) >= leastHeat) {
            methods.add(describe(method.id(), method));
          }
        }
      }
    }
    return methods;
  }

  @Override
  public boolean mayList() {
    return !Marking.isUnderWay();
  }

  @Override
  public @Nullable Method method(long id) {
    VmMethod method = vm.methodWith(id);
    return method == null ? null : describe(id, method);
  }

  @Override
  public void addOutlines(List<Method> methods, List<Outline> outlines) {
    Outlines reader = new Outlines(vm);
    for (int i = outlines.size(); i < methods.size(); i++) {
      outlines.add(new Outline(1, 0, 0, Integer.MAX_VALUE, List.of()));
      VmMethod method = vm.methodWith(methods.get(i).id());
      if (method != null) {
        outlines.set(i, reader.of(method));
      }
    }
  }

  @Override
  public boolean expectSize(long id, int bytes) {
    VmMethod method = vm.methodWith(id);
    try {
      if (method != null) {
        heir.expectSize(method, bytes);
      }
      return true;
    } catch (UnsupportedJvm builtOtherwise) {
      return false;
    }
  }

  @Override
  public void steerAhead(long id) {
    VmMethod method = vm.methodWith(id);
    if (method != null) {
      capturer.steerAhead(method);
    }
  }

  @Override
  public int backlog() {
    return Steering.backlog();
  }

  @Override
  public boolean isStopped() {
    return Steering.isStopped();
  }

  @Override
  public long redefinitions() {
    return Vm.redefinitionsSoFar();
  }

  @Override
  public boolean isHeir() {
    return heir.hasHeritage();
  }

  @Override
  public boolean isTooEarlyFor(long id) {
    VmMethod method = vm.methodWith(id);
    return method != null && heir.isTooEarlyFor(method);
  }

  @Override
  public boolean isPublished(long id, boolean anyCodeWillDo) {
    VmMethod method = vm.methodWith(id);
    return method != null && !division.isWanted(Routine.of(method).toString(), anyCodeWillDo);
  }

  @Override
  public boolean hasCompany() {
    return division.hasCompany();
  }

  @Override
  public boolean isTaken(long id) {
    VmMethod method = vm.methodWith(id);
    return method != null && division.isTaken(Routine.of(method).toString());
  }

  @Override
  public int rankInCompany(int rank) {
    return division.rankInCompany(rank);
  }

  @Override
  public int pick(int count) {
    return division.next(count);
  }

  @Override
  public boolean compile(long id, int level) {
    VmMethod method = vm.methodWith(id);
    if (method == null || method.codeSize() == 0 || Exclusions.has(method)) {
      return false;
    }
    if (level == OPTIMIZED) {
      Steering.compile(method);
    } else {
      VmCompilers.compile(method, level);
    }
    return true;
  }

  @Override
  public void spareEffortOn(long id) {
    VmMethod method = vm.methodWith(id);
    if (method != null) {
      heir.expectDisused(method);
    }
  }

  @Override
  public boolean giveWay(long id, int compileId, int level) {
    VmMethod method = vm.methodWith(id);
    if (method == null || (level != OPTIMIZED && method.hasFlags(Unpublished.METHOD_NOT_FOR_C1))) {
      return false;
    }
    Discards.demote(method, compileId);
    return true;
  }

  private static Method describe(long id, VmMethod method) {
    return new Method(
        id,
        method.address,
        heatOf(method),
        method.hasFlags(Unpublished.METHOD_QUEUED),
        MethodState.levelOf(id),
        MethodState.compileIdOf(id),
        method.holder.mirror().getClassLoader() == null);
  }

  private static long heatOf(VmMethod method) {
    long calls = MethodState.callsOf(method);
    long profile = Raw.UNSAFE.getLongVolatile(null, method.address + VmProfile.OF_METHOD);
    return calls < SOME_CALLS || profile == 0
        ? calls
        : calls + (Raw.i4(profile + Unpublished.PROFILE_TURNS) >>> 1) / TURNS_PER_CALL;
  }
}
