package fleetwarm.runtime.model;

import fleetwarm.claims.Fact;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;

/** A field. A static one also holds its value, and knows whether that is still a constant. */
public final class Field {
  public final GuestModule module;

  public final String descriptor;
  public final char kind;

  /**
   * For an instance field, its index in {@link GuestObject#prims} or {@link GuestObject#refs}. For
   * a static, the index of its first value in the constant pool, or zero.
   */
  public final int index;

  /** Its place among the fields of its class file. */
  public final int position;

  /** The pool indexes of its name and its descriptor, 16 bits each. */
  final int nameAndType;

  /** Whatever the optimizer keeps about this field. Compile thread only. */
  public @Nullable Object optimizerState;

  final int access;

  /** Whether a static has been given another value since its module was initialized. */
  boolean written;

  /** When a static got its first value; see {@link Provenance}. */
  int era;

  private long prim;
  private long publicPrim;
  private @Nullable Object ref;
  private @Nullable Fact fact;

  Field(
      GuestModule module, int access, int position, int nameAndType, String descriptor, int index) {
    this.module = module;
    this.access = access;
    this.position = position;
    this.nameAndType = nameAndType;
    this.descriptor = descriptor;
    this.kind = Kinds.of(descriptor.charAt(0));
    this.index = index;
  }

  /** Decodes the name, which a start needs for few fields. */
  public String name() {
    return module.pool().utf8(nameAndType >>> 16);
  }

  public boolean isStatic() {
    return (access & Opcodes.ACC_STATIC) != 0;
  }

  public boolean isFinal() {
    return (access & Opcodes.ACC_FINAL) != 0;
  }

  public boolean isPrivate() {
    return (access & Opcodes.ACC_PRIVATE) != 0;
  }

  /** Tells whether {@code writer} was compiled when this field was not yet final. */
  public boolean refusesWritesFrom(GuestModule writer) {
    return writer != module && isFinal();
  }

  public long prim() {
    return prim;
  }

  public @Nullable Object ref() {
    return ref;
  }

  /** Tells whether this static still has the value that its module's initializer left. */
  public boolean isConstant() {
    return !written && module.isInitialized();
  }

  /** Tells whether this static's first value may have come from outside the build. */
  public boolean isFromOutside() {
    return era == Provenance.PRIVATE;
  }

  /**
   * Returns the first value of a static that is not from outside. Unlike {@link #prim}, it never
   * yields a value from outside the build, even to a thread that races with a store.
   */
  public long publicPrim() {
    return publicPrim;
  }

  /** Stores a static's value, and tells the watchers if that ends its life as a constant. */
  public void set(long newPrim, @Nullable Object newRef) {
    if (setQuietly(newPrim, newRef)) {
      return;
    }
    if (isFinal()) {
      throw new LinkException("the final field " + this + " is written after initialization");
    }
    written = true;
    setQuietly(newPrim, newRef);
    if (fact != null) {
      fact.changed();
    }
  }

  /** Stores a static's value unless that would change a fact, and tells whether it did. */
  public boolean setQuietly(long newPrim, @Nullable Object newRef) {
    if (!module.isInitialized()) {
      era = module.modules.provenance.eraOfStore(this);
      publicPrim = isFromOutside() ? 0 : newPrim;
    } else if (!written && (newPrim != prim || newRef != ref)) {
      return false;
    }
    prim = newPrim;
    ref = newRef;
    return true;
  }

  /** Changes when this static stops being a constant. Guest thread only. */
  public Fact fact() {
    if (fact == null) {
      fact = new Fact();
    }
    return fact;
  }

  @Override
  public String toString() {
    return module + "." + name();
  }
}
