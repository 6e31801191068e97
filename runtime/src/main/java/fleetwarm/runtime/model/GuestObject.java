package fleetwarm.runtime.model;

import org.jspecify.annotations.Nullable;

/**
 * An instance of a module. The other guest values are {@link GuestArray}, the host's own primitive
 * arrays, strings, builders and boxes, and {@link GuestModule} for a {@code Class}.
 */
public final class GuestObject {
  private static final long[] NO_PRIMS = {};
  private static final Object[] NO_REFS = {};

  public final GuestModule module;
  public final long[] prims;
  public final @Nullable Object[] refs;

  /** The identity hash code, or zero until the guest asks for it. */
  public int identityHash;

  /** The last {@link Census} that counted it. */
  int mark;

  public GuestObject(GuestModule module) {
    this.module = module;
    this.prims = module.primFields == 0 ? NO_PRIMS : new long[module.primFields];
    this.refs = module.refFields == 0 ? NO_REFS : new Object[module.refFields];
  }
}
