package fleetwarm.runtime.model;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;

/** One method. Its bytecode is decoded only if it is interpreted or compiled here. */
public final class Routine {
  public final GuestModule module;
  public final String name;
  public final String descriptor;

  /** The slots that the arguments take, {@code this} included. */
  public final int argumentSlots;

  /** The kind of the result. The constructor of a host-valued module answers a reference. */
  public final char resultKind;

  /** The optimized code that calls run, if any. Guest thread only. */
  public @Nullable LinkedCode code;

  /** Interpreted calls to go until the tiering policy wants to hear of this routine. */
  public int callsUntilAttention;

  /** The same for the backward jumps of its loops. */
  public int jumpsUntilAttention;

  /** Whatever the tiering policy keeps about this routine. */
  public @Nullable Object tieringState;

  /** Spreads routines over the dispatch tables. It never reaches a guest or an entry. */
  final int dispatchHash;

  final int access;

  private final int codeOffset;
  private @Nullable Body body;
  private @Nullable Native nativeCode;
  private @Nullable Map<Integer, String> nullMessages;

  /** Makes a native routine that no class file declares. */
  public Routine(GuestModule module, int access, String name, String descriptor) {
    this(module, access | Opcodes.ACC_NATIVE, name, descriptor, 0);
  }

  Routine(GuestModule module, int access, String name, String descriptor, int codeOffset) {
    this.module = module;
    this.access = access;
    this.name = name;
    this.descriptor = descriptor;
    // Java has no native constructors, so a factory is declared with a body that never runs.
    this.codeOffset = isFactory() ? 0 : codeOffset;
    int slots = isStatic() ? 0 : 1;
    int at = 1;
    for (; descriptor.charAt(at) != ')'; at = afterType(descriptor, at)) {
      slots += Kinds.slots(Kinds.of(descriptor.charAt(at)));
    }
    this.argumentSlots = slots;
    this.resultKind = isFactory() ? Kinds.REFERENCE : Kinds.of(descriptor.charAt(at + 1));
    this.dispatchHash = module.modules.nextDispatchHash();
  }

  /** Returns the kind of each parameter, {@code this} first. */
  public String parameterKinds() {
    StringBuilder kinds = new StringBuilder(isStatic() ? "" : "L");
    for (int at = 1; descriptor.charAt(at) != ')'; at = afterType(descriptor, at)) {
      kinds.append(Kinds.of(descriptor.charAt(at)));
    }
    return kinds.toString();
  }

  /** Returns where the type that begins at {@code start} of a descriptor ends. */
  public static int afterType(String descriptor, int start) {
    int at = start;
    while (descriptor.charAt(at) == '[') {
      at++;
    }
    int last = descriptor.charAt(at) == 'L' ? descriptor.indexOf(';', at) : at;
    if (last < 0) {
      throw new IllegalArgumentException(descriptor);
    }
    return last + 1;
  }

  /** Tells whether any of the given access flags is set. */
  public boolean is(int flags) {
    return (access & flags) != 0;
  }

  public boolean isStatic() {
    return is(Opcodes.ACC_STATIC);
  }

  public boolean hasBody() {
    return codeOffset != 0;
  }

  /** Tells whether this is a constructor whose result replaces what {@code new} pushed. */
  public boolean isFactory() {
    return module.hostValued && name.equals("<init>");
  }

  /** Returns the length of the bytecode in the class file, without decoding it. */
  public int bytecodeSize() {
    return hasBody() ? module.pool().reader.readInt(codeOffset + 4) : 0;
  }

  public Body body() {
    Body decoded = body;
    return decoded != null ? decoded : decode();
  }

  private synchronized Body decode() {
    if (body == null) {
      body = new BodyDecoder(this, codeOffset).decode(module.siteHost != null);
    }
    return body;
  }

  /** See {@link TypeFlow#check}. */
  void checkTypes() {
    Body checked = new BodyDecoder(this, codeOffset).decode(true);
    synchronized (this) {
      body = body == null ? checked : body;
    }
  }

  /**
   * Returns the message for a null that an instruction has met. The stock JVM has none in the class
   * of a site, and its library has other instructions than ours. Guest thread only.
   */
  public @Nullable String nullMessage(int pc) {
    if (module.isLibrary() || module.siteHost != null) {
      return null;
    }
    if (nullMessages == null) {
      nullMessages = new HashMap<>();
    }
    if (!nullMessages.containsKey(pc)) {
      nullMessages.put(pc, NullMessage.at(this, pc));
    }
    return nullMessages.get(pc);
  }

  @Nullable String localName(int pc, int slot) {
    return new BodyDecoder(this, codeOffset).localName(pc, slot);
  }

  /** Returns the host code of a routine that is neither abstract nor has a body. */
  public Native nativeCode() {
    Native bound = nativeCode;
    if (bound == null) {
      if (!module.isLibrary()) {
        throw new LinkException(
            "UnsatisfiedLinkError", "the native method " + this + " has no code");
      }
      bound = module.modules.library.bind(this);
      nativeCode = bound;
    }
    return bound;
  }

  /** Gives a routine made with the public constructor its implementation. */
  public Routine implementedBy(Native implementation) {
    nativeCode = implementation;
    return this;
  }

  /** Returns the name that is the same in every instance of the build. */
  @Override
  public String toString() {
    return module + "." + name + descriptor;
  }
}
