package fleetwarm.hotspot.capture;

import fleetwarm.hotspot.capture.Refusal.Reason;
import fleetwarm.hotspot.claims.Initialized;
import fleetwarm.hotspot.record.Compilation;
import fleetwarm.hotspot.record.Intrinsics;
import fleetwarm.hotspot.record.Joining;
import fleetwarm.hotspot.vm.Bytecode;
import fleetwarm.hotspot.vm.Jdk;
import fleetwarm.hotspot.vm.LongMap;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmSite;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Claims the methods that the interpreter would run where C2 has put an intrinsic, or has joined a
 * chain of a builder's calls. C2's code stands for them only as the JDK's files have them. If an
 * agent has changed one in the seeder, C2 compiles again without that shortcut.
 */
final class Skipped {
  private final Compilation compilation;
  private final Naming naming;
  private final List<VmMethod> skipped = new ArrayList<>();
  private final LongMap<VmMethod> met = new LongMap<>();

  /** The name of the replaced method whose callees are being followed. */
  private String intrinsic = "";

  Skipped(Compilation compilation, Naming naming) {
    this.compilation = compilation;
    this.naming = naming;
  }

  /** Returns a method of each of their classes. A redefinition replaces all of a class's. */
  List<VmMethod> claim() throws Refusal {
    for (VmMethod method : compilation.replaced()) {
      intrinsic = method.name();
      naming.of(Class.class); // Intrinsics read the fields that the VM adds to it.
      if (method.isStatic()) {
        // C2's view of the class may be older than the call's link.
        naming.claim(new Initialized(naming.of(method.holder.mirror())));
      }
      if (!addWithCallees(method)) {
        Intrinsics.decline(method);
        throw new Refusal(
            Reason.INTRINSIC, "an agent may have changed what " + method + " does", true);
      }
    }
    for (VmMethod method : compilation.methods()) {
      if (compilation.hasJoinedChain() && mayBeJoined(method) && !addWithCallees(method)) {
        Joining.leaveAllChains();
        throw new Refusal(Reason.INTRINSIC, "an agent may have changed what a builder does", true);
      }
    }
    List<VmMethod> listed = new ArrayList<>();
    List<VmClass> holders = new ArrayList<>();
    for (VmMethod method : skipped) {
      naming.claimBytecode(method, method.bytecode());
      if (!method.holder.isAmong(holders)) {
        holders.add(method.holder);
        listed.add(method);
      }
    }
    return listed;
  }

  private static boolean mayBeJoined(VmMethod method) {
    Class<?> holder = method.holder.mirror();
    return method.hasIntrinsic()
        && (holder == StringBuilder.class
            || holder == StringBuffer.class
            || (holder == String.class && method.name().equals("<init>"))
            || (holder == Integer.class && method.name().equals("toString")));
  }

  /**
   * Tells whether all are known to be the JDK's own. An intrinsic leaves a throw to the bytecode.
   */
  private boolean addWithCallees(VmMethod method) throws Refusal {
    return add(method, /* withCallees= */ true);
  }

  private boolean add(VmMethod method, boolean withCallees) throws Refusal {
    if (met.get(method.address) != null) {
      return true;
    }
    met.put(method.address, method);
    Class<?> holder = method.holder.mirror();
    if (!Jdk.link(holder)) {
      return false;
    }
    if (method.isBuiltIntoTheInterpreter()) {
      return true; // No tier runs its instructions.
    }
    if (!naming.origins.provenance.isAsInItsFile(holder, method.name(), method.descriptor())) {
      return false;
    }
    skipped.add(method);
    for (VmSite site : method.bytecode().sites()) {
      if (withCallees
          && (site.isCall() || site.callsHandle())
          && !site.leadsToThrow()
          && !(site.callsHandle() || site.opcode == Bytecode.INVOKEINTERFACE
              ? addTargets(site, method)
              : addCallees(site, method))) {
        return false;
      }
    }
    return true;
  }

  private boolean addTargets(VmSite call, VmMethod caller) throws Refusal {
    IndirectCall targets = IndirectCall.at(call, naming.vm);
    if (targets == null) {
      throw new Refusal(
          Reason.INTRINSIC, "it is not known what " + caller + " calls", leaveOutUsers());
    }
    for (IndirectCall passed : IndirectCall.onTheWayFrom(call)) {
      if (!addAll(passed, caller, /* withCallees= */ false)) {
        return false;
      }
    }
    return addAll(targets, caller, /* withCallees= */ true);
  }

  /** Has the methods that call this intrinsic called from now on. Tells whether any was inlined. */
  private boolean leaveOutUsers() {
    boolean isMended = false;
    for (Compilation.Parsed parsed : compilation.parsed()) {
      VmMethod user = parsed.method();
      for (VmSite site : user.bytecode().sites()) {
        if (site.isCall() && site.memberName().equals(intrinsic)) {
          user.addFlags(VmMethod.DONT_INLINE);
          isMended |= user.address != compilation.method().address;
        }
      }
    }
    return isMended;
  }

  private boolean addAll(IndirectCall targets, VmMethod caller, boolean withCallees)
      throws Refusal {
    Class<?> type = classOf(targets.holder(), caller);
    if (type == null) {
      return !Jdk.isWatched();
    }
    VmClass holder = naming.vm.classOf(type);
    for (int i = 0; i < holder.methodCount(); i++) {
      VmMethod method = holder.method(i);
      if (targets.names().contains(method.name()) && !add(method, withCallees)) {
        return false;
      }
    }
    return true;
  }

  /** C2 looks at each class whose method it puts in place of an abstract one. */
  private boolean addCallees(VmSite call, VmMethod caller) throws Refusal {
    Class<?> named = classOf(call.className(), caller);
    VmMethod callee = named == null ? null : selected(call, named);
    if (named == null || callee == null || !addWithCallees(callee)) {
      return false;
    }
    for (int i = 0; callee.isAbstract() && i < compilation.classes().size(); i++) {
      Class<?> type = compilation.classes().get(i).type();
      VmMethod chosen =
          named.isAssignableFrom(type) && type.getModule() == named.getModule()
              ? selected(call, type)
              : null;
      if (chosen != null && !addWithCallees(chosen)) {
        return false;
      }
    }
    return true;
  }

  private @Nullable VmMethod selected(VmSite call, Class<?> type) {
    VmClass declarer = Resolution.findDeclarer(call, naming.vm.classOf(type), naming.vm);
    return declarer == null ? null : declarer.method(call.memberName(), call.descriptor());
  }

  /** Null if it is not loaded, and an agent could tell if we loaded it. */
  private static @Nullable Class<?> classOf(String name, VmMethod caller) {
    if (name.startsWith("[")) {
      return Object.class;
    }
    Class<?> type = caller.holder.loader().asked(name);
    return type != null || Jdk.isWatched() ? type : Jdk.load(name.replace('/', '.'));
  }
}
