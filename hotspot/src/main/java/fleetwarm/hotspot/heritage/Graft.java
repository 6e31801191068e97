package fleetwarm.hotspot.heritage;

import fleetwarm.hotspot.record.VmProfile;
import fleetwarm.hotspot.record.VmRecord;
import fleetwarm.hotspot.vm.Bytecode;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmSite;
import java.lang.reflect.Modifier;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds a {@link MethodProfile} to a method's own profile. It trusts nothing in it: it walks the
 * profile's real records, and takes for each only what fits that.
 */
final class Graft {
  /** C2 does not see a receiver that has less than one call in so many. */
  static final int RARE = 16;

  private final MethodProfile old;
  private final VmClass holder;
  private final VmProfile profile;
  private final List<VmSite> instructions;
  private final Namesakes classes;
  private int nextInstruction;
  private int nextSite;

  Graft(MethodProfile old, VmMethod method, VmProfile profile, Namesakes classes) {
    this.old = old;
    this.profile = profile;
    this.classes = classes;
    holder = method.holder;
    instructions = method.bytecode().sites();
  }

  /**
   * Tells whether the service has linked all the calls that the old profile has seen, and met their
   * usual receivers. Until then C2 would leave those paths to the interpreter.
   */
  boolean isRipe() {
    for (VmRecord record = rewound(); record.next(); ) {
      Site site = siteAt(record.bci());
      if (site == null || site.total() == 0) {
        continue;
      }
      VmSite call = callAt(site.bci());
      if (call != null && !call.isResolved() && !hasRun(record) && !needsNoLinking(call)) {
        return false;
      }
      int[] receivers = site.receivers();
      for (int i = 0; i < receivers.length; i += 2) {
        boolean isSeenByC2 = receivers.length <= 4 || receivers[i + 1] >= site.total() / RARE;
        if (isSeenByC2 && classes.initialized(receivers[i]) == null) {
          return false;
        }
      }
    }
    return true;
  }

  void apply() {
    for (VmRecord record = rewound(); record.next(); ) {
      Site site = siteAt(record.bci());
      if (site != null && site.counts().length == record.counts()) {
        apply(site, record);
      }
    }
    for (VmRecord handler = profile.handlers(); handler.next(); ) {
      for (Site site : old.handlers()) {
        handler.addSightings(site.bci() == handler.bci() ? site.sightings() : 0);
      }
    }
    int[] traps = old.traps();
    for (int i = 0; i < traps.length; i += 2) {
      if (traps[i] < VmProfile.REASONS) {
        profile.addTraps(traps[i], traps[i + 1]);
      }
    }
    profile.add(old.calls(), old.turns());
    profile.reportAsUsual();
  }

  private void apply(Site site, VmRecord record) {
    record.addSightings(site.sightings());
    record.addTrap(site.trap());
    for (int i = 0; i < record.counts(); i++) {
      record.addCount(i, site.counts()[i]);
    }
    int[] receivers = site.receivers();
    for (int i = 0; i < receivers.length && record.rows() > 0; i += 2) {
      Class<?> type = classes.initialized(receivers[i]);
      if (type != null && mayReceive(type, callAt(site.bci()))) {
        record.addReceiver(type, Math.max(1, receivers[i + 1]));
      } else {
        record.addCount(0, receivers[i + 1]);
      }
    }
    for (int i = 0; i < record.types() && record.types() == site.types().length; i++) {
      record.addTypeFlags(i, flagsFor(site.types()[i], record.type(i) & ~VmRecord.TYPE_FLAGS));
    }
  }

  /** Such a call has run here before C2 can use it, so its class is known, but not its others. */
  private int flagsFor(int inherited, long own) {
    int number = (inherited >> Site.FLAG_BITS) - 1;
    Class<?> type = number < 0 ? null : classes.initialized(number);
    boolean differs = number >= 0 && own != 0 && (type == null || VmClass.addressOf(type) != own);
    return differs ? inherited | VmRecord.SEVERAL_TYPES : inherited;
  }

  static boolean mayHaveInstances(Class<?> type) {
    return type.isArray() || !Modifier.isAbstract(type.getModifiers());
  }

  /** C2 looks the callee up in the receiver's tables without asking whether it can be there. */
  private boolean mayReceive(Class<?> type, @Nullable VmSite call) {
    if (!mayHaveInstances(type)) {
      return false;
    }
    Class<?> declared = call == null ? Object.class : classOf(call);
    return declared != null && declared.isAssignableFrom(type);
  }

  private boolean needsNoLinking(VmSite call) {
    Class<?> declared = call.callsHandle() ? null : classOf(call);
    return declared != null
        && (VmClass.isInitialized(declared) || call.opcode == Bytecode.INVOKEINTERFACE);
  }

  private @Nullable Class<?> classOf(VmSite call) {
    String name = call.className();
    if (holder.isCalled(name)) {
      return holder.mirror();
    }
    Class<?> type = holder.loader().asked(name);
    return type == null && name.startsWith("java/") ? classes.ofTheJdk(name) : type;
  }

  private static boolean hasRun(VmRecord record) {
    return (record.counts() > 0 && record.count(0) > 0)
        || (record.rows() > 0 && record.receiverCount(0) > 0);
  }

  private VmRecord rewound() {
    nextInstruction = 0;
    nextSite = 0;
    return profile.records();
  }

  /** Offsets must be asked for in order, here and in the next. */
  private @Nullable Site siteAt(int bci) {
    List<Site> sites = old.sites();
    while (nextSite < sites.size() && sites.get(nextSite).bci() < bci) {
      nextSite++;
    }
    return nextSite < sites.size() && sites.get(nextSite).bci() == bci ? sites.get(nextSite) : null;
  }

  private @Nullable VmSite callAt(int bci) {
    for (; nextInstruction < instructions.size(); nextInstruction++) {
      VmSite site = instructions.get(nextInstruction);
      if (site.bci >= bci) {
        boolean isCall = site.isCall() || site.opcode == Bytecode.INVOKEDYNAMIC;
        return site.bci == bci && isCall ? site : null;
      }
    }
    return null;
  }
}
