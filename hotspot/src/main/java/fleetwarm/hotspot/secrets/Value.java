package fleetwarm.hotspot.secrets;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What an expression may give: whether that is private, and which things it may refer to. A private
 * reference may also refer to anything that has escaped. Immutable.
 */
final class Value {
  private static final Thing[] NO_THINGS = {};

  /** A public primitive or null. Every cell starts with it. */
  static final Value PUBLIC = new Value(null, NO_THINGS);

  /** The first cause of its being private, or null if it is public. */
  final @Nullable String cause;

  final Thing[] things;

  private Value(@Nullable String cause, Thing[] things) {
    this.cause = cause;
    this.things = things;
  }

  static Value of(Thing thing) {
    return new Value(null, new Thing[] {thing});
  }

  static Value privateBy(String cause) {
    return new Value(cause, NO_THINGS);
  }

  boolean isPrivate() {
    return cause != null;
  }

  /** This value, when another has had a say in it. */
  Value given(Value other) {
    return cause != null || other.cause == null ? this : new Value(other.cause, things);
  }

  /** Either value. It is this very one if the other adds nothing. */
  Value or(Value other) {
    if (this == PUBLIC) {
      return other.isPrivate() || other.things.length > 0 ? other : this;
    }
    Thing[] all = things;
    for (Thing thing : other.things) {
      if (!refersTo(thing)) {
        all = Arrays.copyOf(all, all.length + 1);
        all[all.length - 1] = thing;
      }
    }
    return (all == things ? this : new Value(cause, all)).given(other);
  }

  boolean refersTo(Thing wanted) {
    for (Thing thing : things) {
      if (thing == wanted) {
        return true;
      }
    }
    return false;
  }
}
