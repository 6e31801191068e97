package fleetwarm.hotspot.capture;

import fleetwarm.hotspot.capture.Refusal.Reason;
import fleetwarm.hotspot.claims.Linked;
import fleetwarm.hotspot.code.Dependency;
import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.install.OwnCode;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.record.Compilation;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmField;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Claims what C2 relies on beyond parsed instructions: classes, intrinsics and dependencies. */
final class Bets {
  /** The one on the method that a call selects. That is followed by the class and method named. */
  private static final int SELECTED_METHOD = Unpublished.DEPENDENCY_ON_SELECTED_METHOD;

  private final Compilation compilation;
  private final Naming naming;
  private final Resolution resolution;

  private Bets(Compilation compilation, Naming naming) {
    this.compilation = compilation;
    this.naming = naming;
    resolution = new Resolution(naming);
  }

  /** Returns the methods that C2 may have replaced by code of its own. */
  static List<VmMethod> claim(Compilation compilation, Naming naming, Constants constants)
      throws Refusal {
    Bets bets = new Bets(compilation, naming);
    bets.claimClasses();
    bets.claimDependencies();
    for (VmMethod method : compilation.methods()) {
      if (method.hasIntrinsic()) {
        bets.claimIntrinsic(method, constants);
      }
    }
    return new Skipped(compilation, naming).claim();
  }

  private void claimIntrinsic(VmMethod method, Constants constants) throws Refusal {
    Class<?> holder = method.holder.mirror();
    String name = method.name();
    if (holder.getName().startsWith("jdk.jfr.")
        || holder.getName().startsWith("jdk.internal.vm.vector.")) {
      throw new Refusal(
          Reason.INTRINSIC, "C2 replaces " + method + " in a way that cannot be claimed");
    }
    if (holder == Raw.UNSAFE.getClass() && name.equals("allocateInstance")) {
      claimAllocations(constants);
    } else if (holder == Raw.UNSAFE.getClass() && name.contains("Reference")) {
      claimFieldTypes();
    }
  }

  /** C2 leaves out the check for initialization if the class is a constant. */
  private void claimAllocations(Constants constants) throws Refusal {
    for (Class<?> type : constants.classes()) {
      if (naming.isNamed(type)) {
        naming.initialized(type);
      }
    }
  }

  /**
   * C2 may trust the supertypes of any class that it has made a type of, with no instruction that
   * names it. So each is claimed, and so is what the descriptors of the methods mean. No descriptor
   * can name a hidden class or one of ours: C2 relies on those only as a constant's class, behind a
   * check or by a bet, and each of these claims it. The same goes for a well-known class that no
   * descriptor names. Agents change the JDK's classes too, so those count like any other.
   */
  private void claimClasses() throws Refusal {
    Class<?> holder = compilation.method().holder.mirror();
    if (!compilation.method().isStatic() && !holder.isInterface() && !naming.isTrusted(holder)) {
      throw new Refusal(Reason.UNTRACED, "its record lacks the type of its receiver");
    }
    for (Compilation.Seen seen : compilation.classes()) {
      Class<?> type = seen.type();
      if (naming.isTrusted(type) && !seen.wellKnown() && !type.isHidden() && !OwnCode.has(type)) {
        naming.of(type);
      }
    }
    for (VmMethod method : compilation.methods()) {
      resolution.types(method.descriptor(), method.holder.loader());
    }
  }

  /** At a constant offset C2 finds the field, and trusts its type. No instruction names that. */
  private void claimFieldTypes() throws Refusal {
    for (Class<?> named : List.copyOf(naming.named())) {
      for (Class<?> type = named; type != null; type = type.getSuperclass()) {
        VmClass holder = naming.vm.classOf(type);
        for (VmField field : holder.fields()) {
          resolution.types(field.descriptor(), holder.loader());
        }
      }
    }
  }

  private void claimDependencies() throws Refusal {
    for (Object named : arguments(compilation, SELECTED_METHOD, 2)) {
      naming.claim(new Linked(naming.of((Class<?>) named)));
    }
    // An archive of JDK 21 can leave another method in the place of one that a class lacks.
    List<Object> selected = arguments(compilation, SELECTED_METHOD, 1);
    List<Object> called = arguments(compilation, SELECTED_METHOD, 3);
    for (int i = 0; i < called.size(); i++) {
      VmMethod one = (VmMethod) selected.get(i);
      VmMethod other = (VmMethod) called.get(i);
      if (!one.name().equals(other.name()) || !one.descriptor().equals(other.descriptor())) {
        throw new Refusal(Reason.UNTRACED, "a class's table has " + one + " for " + other);
      }
    }
  }

  /** One of the classes or methods in each dependency of a kind. */
  private static List<Object> arguments(Compilation compilation, int ofKind, int position) {
    List<Object> found = new ArrayList<>();
    byte[] blob = compilation.parts()[Image.BLOB];
    if (Raw.UNSAFE.getChar(blob, Raw.BYTES + Header.DEPENDENCIES_SIZE) == 0) {
      return found;
    }
    for (Dependency bet : Dependency.readAll(compilation.parts()[Image.SCOPES], 0)) {
      if (bet.kind() == ofKind) {
        found.add(Objects.requireNonNull(metadataAt(compilation, bet.arguments().get(position))));
      }
    }
    return found;
  }

  /** Indexes start at 1. */
  static @Nullable Object metadataAt(Compilation compilation, int index) {
    int relocations =
        Raw.UNSAFE.getInt(compilation.parts()[Image.BLOB], Raw.BYTES + Header.RELOCATIONS_SIZE);
    long at = Raw.BYTES + relocations + (long) Long.BYTES * (index - 1);
    return compilation.metadata().get(Raw.UNSAFE.getLong(compilation.parts()[Image.TABLES], at));
  }
}
