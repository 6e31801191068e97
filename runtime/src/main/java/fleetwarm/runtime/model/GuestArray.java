package fleetwarm.runtime.model;

import org.jspecify.annotations.Nullable;

/** An array of references. */
public final class GuestArray {
  /** The array's own type, not that of its elements. */
  public final GuestModule module;

  public final @Nullable Object[] elements;

  /** The last {@link Census} that counted it. */
  int mark;

  public GuestArray(GuestModule module, @Nullable Object[] elements) {
    this.module = module;
    this.elements = elements;
  }
}
