package fleetwarm.hotspot.seeder;

import fleetwarm.hotspot.record.VmProfile;
import fleetwarm.hotspot.record.VmRecord;
import fleetwarm.hotspot.vm.LongMap;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmSite;
import java.util.ArrayList;
import java.util.List;

/** Reads from the profiles which methods C2 could inline in which. It keeps all classes loaded. */
final class CallGraph {
  /** C2 inlines no large method at a call that runs less than once in so many times. */
  private static final int FREQUENT = 4;

  private final Vm vm;

  /** A profile's classes may be unloaded at any moment, so only those in this list are read. */
  private final LongMap<Class<?>> loaded = new LongMap<>();

  CallGraph(Vm vm) {
    this.vm = vm;
    for (Class<?> type : vm.loadedClasses()) {
      if (!type.isArray() && !type.isPrimitive() && VmClass.isLinked(type)) {
        loaded.put(VmClass.addressOf(type), type);
      }
    }
  }

  /** Their addresses, which are only good for comparing. */
  List<Long> calleesOf(VmMethod method) {
    List<Long> callees = new ArrayList<>();
    VmProfile profile = VmProfile.of(method);
    if (profile == null) {
      return callees;
    }
    VmRecord record = profile.records();
    boolean hasRecord = record.next();
    for (VmSite site : method.bytecode().sites()) {
      if (site.isCall()) {
        while (hasRecord && record.bci() < site.bci) {
          hasRecord = record.next();
        }
        if (hasRecord && record.bci() == site.bci && record.counts() > 0) {
          addCallees(site, record, profile.calls() / FREQUENT, callees);
        }
      }
    }
    return callees;
  }

  private void addCallees(VmSite call, VmRecord record, int rare, List<Long> callees) {
    if (record.count(0) > rare) {
      callees.add(call.linkedMethod());
    }
    for (int row = 0; row < record.rows(); row++) {
      Class<?> receiver =
          record.receiverCount(row) > rare / 2 ? loaded.get(record.receiver(row)) : null;
      if (receiver != null) {
        callees.add(select(receiver, call.memberName(), call.descriptor(), call.linkedMethod()));
      }
    }
  }

  private long select(Class<?> receiver, String name, String descriptor, long byDefault) {
    for (Class<?> type = receiver; type != null; type = type.getSuperclass()) {
      VmMethod method = vm.classOf(type).method(name, descriptor);
      if (method != null) {
        return method.address;
      }
    }
    return byDefault;
  }
}
