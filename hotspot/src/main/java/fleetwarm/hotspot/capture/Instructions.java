package fleetwarm.hotspot.capture;

import fleetwarm.hotspot.capture.Refusal.Reason;
import fleetwarm.hotspot.names.AtSite;
import fleetwarm.hotspot.names.Literal;
import fleetwarm.hotspot.names.Name;
import fleetwarm.hotspot.record.Compilation;
import fleetwarm.hotspot.record.Compilation.Parsed;
import fleetwarm.hotspot.vm.Bytecode;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmSite;
import fleetwarm.hotspot.vm.VmStrings;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Claims the methods that C2 parsed, and for each parsed instruction all that the interpreter would
 * check when it first ran it. Shared code never resolves what it has inlined.
 */
final class Instructions {
  /** The JDK's own bootstrap methods build their handles from constants of the class alone. */
  private static final Set<String> OPEN_BOOTSTRAPS =
      Set.of(
          "java/lang/invoke/LambdaMetafactory",
          "java/lang/invoke/StringConcatFactory",
          "java/lang/runtime/ObjectMethods",
          "java/lang/runtime/SwitchBootstraps");

  /** C2's code throws for a fault in a mapped file only at its next poll, past such a handler. */
  private static final Set<String> MAPPING_FAULTS =
      Set.of("java/lang/InternalError", "java/lang/VirtualMachineError");

  private final Compilation compilation;
  private final List<Parsed> inlined;
  private final Naming naming;
  private final Constants constants;
  private final Resolution resolution;

  Instructions(Compilation compilation, Naming naming, Constants constants) {
    this.compilation = compilation;
    inlined = inlinedIn(compilation);
    this.naming = naming;
    this.constants = constants;
    resolution = new Resolution(naming);
  }

  /** A lambda form gets its name from a constant in another method, so this goes round. */
  void claimAll() throws Refusal {
    requireTravel();
    resolution.requireParameters(compilation.method());
    naming.initialized(compilation.method().holder.mirror());
    List<Parsed> left = inlined;
    for (boolean more = true; more; ) {
      List<Parsed> later = new ArrayList<>();
      for (Parsed parsed : left) {
        if (naming.canName(parsed.method().holder.mirror())) {
          claim(parsed);
        } else {
          later.add(parsed);
        }
      }
      more = constants.readAllStatics() || later.size() < left.size();
      left = later;
    }
    constants.requirePublic();
    for (Parsed unnamed : left) {
      naming.of(unnamed.method());
    }
    constants.requireNamed();
  }

  /** Of a method whose first instruction became a trap, C2 parses none. Its frame still counts. */
  private static List<Parsed> inlinedIn(Compilation compilation) {
    List<Parsed> all = new ArrayList<>(compilation.parsed());
    Set<Long> addresses = new HashSet<>();
    for (Parsed parsed : all) {
      addresses.add(parsed.method().address);
    }
    // C2's dependencies would not do here: escape analysis records one for each direct callee too.
    for (VmMethod method : new Scopes(compilation).framed()) {
      if (addresses.add(method.address)) {
        all.add(new Parsed(method, new BitSet()));
      }
    }
    return all;
  }

  /** A method that must not travel is called from now on, and so left out of its callers. */
  private void requireTravel() throws Refusal {
    Class<?> generated = null;
    for (Parsed parsed : inlined) {
      if (!naming.origins.mayTravel(parsed.method())) {
        VmClass holder = parsed.method().holder;
        // All at once, or the next try would spend the room that it has gained on a sibling.
        for (int i = 0; i < holder.methodCount(); i++) {
          if (!naming.origins.mayTravel(holder.method(i))) {
            holder.method(i).addFlags(VmMethod.DONT_INLINE);
          }
        }
        generated = holder.mirror();
      }
    }
    if (generated != null) {
      throw naming.origins.refusalOf(generated, true);
    }
  }

  private void claim(Parsed parsed) throws Refusal {
    VmMethod method = parsed.method();
    Bytecode code = method.bytecode();
    naming.beginGroup();
    Name name = naming.claimBytecode(method, code);
    if (method.isStatic()) {
      naming.initialized(method.holder.mirror());
    }
    resolution.types(method.descriptor(), method.holder.loader());
    for (Bytecode.Caught caught : code.caught()) {
      if (MAPPING_FAULTS.contains(caught.name()) && compilation.hasUnsafeAccess()) {
        throw new Refusal(Reason.INTRINSIC, "a fault in a mapped file would escape its handler");
      }
      resolution.type(caught, method.holder);
    }
    for (VmSite site : code.sites()) {
      if (parsed.instructions().get(site.bci)) {
        claim(site, method, name);
      }
    }
    naming.endGroup();
  }

  private void claim(VmSite site, VmMethod method, Name name) throws Refusal {
    if (site.loadsObject()) {
      claimConstant(site, method, name);
    } else if (site.callsHandle()) {
      resolution.types(site.descriptor(), method.holder.loader());
      claimHandleCall(site, name);
    } else {
      Class<?> type = resolution.type(site, method.holder, name);
      if (type != null && site.opcode == Bytecode.NEW) {
        naming.initialized(type);
      } else if (type != null && (site.isCall() || site.isFieldAccess())) {
        claimMember(site, type, method, name);
      }
    }
  }

  private void claimMember(VmSite site, Class<?> type, VmMethod user, Name name) throws Refusal {
    VmClass declarer = resolution.member(site, type, user.holder, name);
    boolean isStatic =
        site.opcode == Bytecode.GETSTATIC
            || site.opcode == Bytecode.PUTSTATIC
            || site.opcode == Bytecode.INVOKESTATIC;
    if (isStatic) {
      naming.initialized(declarer.mirror());
      if (site.opcode == Bytecode.GETSTATIC) {
        constants.readStatics(declarer.mirror());
      }
    }
  }

  /** One that had not been resolved became a trap. */
  private void claimConstant(VmSite site, VmMethod method, Name name) throws Refusal {
    Object object = site.constant();
    if (site.isComputed()) {
      // For null the VM keeps an object of its own, which C2 never takes for a constant.
      if (object == null || !constants.has(object)) {
        throw new Refusal(
            Reason.OBJECT,
            "it loads a computed number or null",
            method.address != compilation.method().address
                && method.addFlags(VmMethod.DONT_INLINE));
      }
      // The classes that the JDK makes for a switch get their labels so.
      Level level =
          method.holder.mirror().getName().contains("$$TypeSwitch")
                  && method.holder.mirror().isHidden()
              ? Level.LINKED
              : Level.PRIVATE;
      constants.reach(
          naming.present(new AtSite(AtSite.Linkage.CONSTANT, name, site.bci)), object, level);
    } else if (object != null) {
      // The VM's table goes by the text that a literal had, whoever has written into it since.
      if (site.loadsLiteral() && VmStrings.interned((String) object) != object) {
        throw new Refusal(
            Reason.PRIVATE,
            "it loads a literal that has been overwritten",
            method.address != compilation.method().address
                && method.addFlags(VmMethod.DONT_INLINE));
      }
      constants.reach(
          site.loadsLiteral()
              ? new Literal((String) object)
              : new AtSite(AtSite.Linkage.CONSTANT, name, site.bci),
          object,
          site.loadsLiteral() ? Level.DEEP : Level.LINKED);
    }
  }

  /** One that had not been linked became a trap. The VM's own adapters need no linking. */
  private void claimHandleCall(VmSite site, Name name) throws Refusal {
    VmMethod callee = site.callee();
    if (callee == null
        || callee.codeSize() == 0
        || compilation.metadata().get(callee.address) == null) {
      return;
    }
    boolean open =
        site.opcode != Bytecode.INVOKEDYNAMIC || OPEN_BOOTSTRAPS.contains(site.bootstrapClass());
    if (open && site.opcode == Bytecode.INVOKEDYNAMIC) {
      constants.recipes.addAll(site.bootstrapTexts());
    }
    constants.reach(new AtSite(AtSite.Linkage.CALLEE, name, site.bci), callee, Level.LINKED);
    Object appendix = site.appendix();
    if (appendix != null) {
      constants.reach(
          new AtSite(AtSite.Linkage.APPENDIX, name, site.bci),
          appendix,
          open ? Level.LINKED : Level.PRIVATE);
    }
  }
}
