package fleetwarm.optimizer;

import fleetwarm.claims.Claim;
import fleetwarm.claims.ClaimSet;
import fleetwarm.claims.ClaimTree;
import fleetwarm.runtime.claims.ConstantValue;
import fleetwarm.runtime.claims.ExactClass;
import fleetwarm.runtime.claims.Initialized;
import fleetwarm.runtime.claims.PluginDigest;
import fleetwarm.runtime.claims.SameObject;
import fleetwarm.runtime.claims.SoleTarget;
import fleetwarm.runtime.claims.StaticName;
import fleetwarm.runtime.claims.Unwritten;
import fleetwarm.runtime.claims.ValueClaim;
import fleetwarm.runtime.model.Body;
import fleetwarm.runtime.model.Field;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.Kinds;
import fleetwarm.runtime.model.LinkException;
import fleetwarm.runtime.model.Modules;
import fleetwarm.runtime.model.Routine;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;

/**
 * The optimizer's only way to learn about the process. Each method answers and records the claim
 * that makes the answer safe, in one step. An answer that promises nothing (false or null) needs
 * none.
 *
 * <p>The guest runs meanwhile, so an answer may be out of date at once. Its claim then fails at the
 * gate, as do two answers that contradict each other.
 */
final class Facts {
  private final Modules modules;
  private final Memory memory;
  private final ClaimTree<Modules> claims = new ClaimTree<>();
  private final Set<GuestModule> initialized = Collections.newSetFromMap(new IdentityHashMap<>());

  /** Claims made by earlier compilations, so that each is built and encoded once. */
  static final class Memory {
    private final IdentityHashMap<GuestModule, Initialized> initialized = new IdentityHashMap<>();

    private final Map<Claim<Modules>, Claim<Modules>> others = new HashMap<>();
  }

  Facts(Modules modules, Memory memory) {
    this.modules = modules;
    this.memory = memory;
  }

  /** Returns a routine's bytecode and profile, or null if the bytecode is damaged. */
  @Nullable Body dependOnBody(Routine routine) {
    dependOnBytes(routine.module);
    try {
      return routine.body();
    } catch (LinkException e) {
      return null;
    }
  }

  /** Returns an entry of a module's constant pool, or null if that needs the guest to go first. */
  @Nullable Object dependOnEntry(GuestModule module, int index) {
    Object entry = module.pool().peek(index);
    if (entry instanceof GuestModule named) {
      dependOnBytes(named);
    } else if (entry instanceof Routine site && module.pool().isSite(index)) {
      dependOnBytes(site.module);
    } else if (entry instanceof Field || entry instanceof Routine) {
      if (entry instanceof Field field
          ? field.isPrivate() && field.module != module
          : entry instanceof Routine routine
              && routine.is(Opcodes.ACC_PRIVATE)
              && routine.module != module) {
        dependOnModule(module.pool().nestHost()); // It lists who may share private members.
      }
      // The class that the reference names covers the supertype that declares the member.
      return dependOnEntry(module, module.pool().ownerIndex(index)) == null ? null : entry;
    }
    return entry;
  }

  @Nullable GuestModule dependOnModule(String name) {
    GuestModule module = modules.peek(name);
    if (module != null) {
      dependOnBytes(module);
    }
    return module;
  }

  /**
   * Allows looking at a module's members and supertypes. The fingerprint covers all but plugins.
   */
  void dependOnBytes(GuestModule module) {
    List<GuestModule.Plugin> plugins = module.plugins();
    for (int i = 0; i < plugins.size(); i++) {
      add(new PluginDigest(plugins.get(i).name(), plugins.get(i).digest()));
    }
  }

  /**
   * Tells whether a module can be used without a barrier.
   *
   * @param rare whether the use is on a path that a young process may not take for hours
   */
  boolean dependOnInitialized(GuestModule module, boolean rare) {
    if (initialized.contains(module) || (module.isLibrary() && !module.mayRunInitializer())) {
      return true;
    }
    if (rare || !module.isInitialized()) {
      return false;
    }
    Initialized claim = memory.initialized.get(module);
    if (claim == null) {
      claim = new Initialized(module.name);
      memory.initialized.put(module, claim);
    }
    claims.add(claim);
    initialized.add(module);
    return true;
  }

  /**
   * Returns a static's value as a constant, or null. Its module is claimed to be initialized. This
   * is the only way for a value to get into code or claims, and a private one never does.
   */
  @Nullable Node dependOnValue(Field field) {
    boolean reference = field.kind == Kinds.REFERENCE;
    if (!field.isConstant() || field.isFromOutside()) {
      return null;
    }
    if (reference && field.isFinal()) {
      return Node.object(field);
    }
    long bits = field.publicPrim();
    claims.add(
        field.optimizerState instanceof ValueClaim known && known.bits == bits
            ? known
            : valueClaim(field, bits));
    return reference ? Node.object(field) : Node.constant(bits);
  }

  /** Keeps the claim with its field: a map of them was a fifth of the time of a compilation. */
  private static ValueClaim valueClaim(Field field, long bits) {
    StaticName name = StaticName.of(field);
    char type = field.descriptor.charAt(0);
    ValueClaim claim =
        field.isFinal() ? new ConstantValue(name, type, bits) : new Unwritten(name, type, bits);
    field.optimizerState = claim;
    return claim;
  }

  /** Returns the class of the object in a constant static, or null if the static is null. */
  @Nullable GuestModule dependOnClass(Field field) {
    Object object = field.ref();
    GuestModule type = object == null ? null : modules.typeOf(object);
    add(new ExactClass(StaticName.of(field), type == null ? ExactClass.NULL : type.name));
    if (type != null) {
      dependOnBytes(type);
    }
    return type;
  }

  /** Tells whether two constant statics hold the same object. */
  boolean dependOnIdentity(Field one, Field other) {
    boolean same = one.ref() == other.ref();
    add(new SameObject(StaticName.of(one), StaticName.of(other), same));
    return same;
  }

  /** Returns what a call on any instance of {@code context} runs, if that is one routine. */
  @Nullable Routine dependOnSoleTarget(GuestModule context, Routine resolved) {
    // The hierarchy does not list strings, boxes and arrays under their library supertypes.
    GuestModule first = context.isLibrary() ? null : context.liveSubtype(0);
    Routine target = first == null ? null : first.dispatch.select(resolved);
    if (target == null) {
      return null;
    }
    SoleTarget claim =
        new SoleTarget(context.name, resolved.name, resolved.descriptor, target.module.name);
    if (claim.offender(context) != null) {
      return null;
    }
    add(claim);
    dependOnBytes(target.module);
    return target;
  }

  void enterInlined() {
    claims.enter();
  }

  void exitInlined() {
    claims.exit();
  }

  ClaimSet<Modules> seal() {
    return claims.seal();
  }

  private void add(Claim<Modules> claim) {
    Claim<Modules> earlier = memory.others.putIfAbsent(claim, claim);
    claims.add(earlier != null ? earlier : claim);
  }
}
