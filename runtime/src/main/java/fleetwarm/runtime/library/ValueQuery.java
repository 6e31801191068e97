package fleetwarm.runtime.library;

import fleetwarm.runtime.code.Arithmetic;
import fleetwarm.runtime.model.Native;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The frequent members that only read a string, a builder or a box. */
final class ValueQuery extends Native.Query {
  private final String key;

  ValueQuery(String key) {
    this.key = key;
  }

  @Override
  public long ask(Object receiver, @Nullable Object other, long number) {
    return switch (key) {
      case "length()" ->
          receiver instanceof String text ? text.length() : ((StringBuilder) receiver).length();
      case "charAt(I)" ->
          receiver instanceof String text
              ? text.charAt((int) number)
              : ((StringBuilder) receiver).charAt((int) number);
      case "equals(L)" -> Primitive.bits(receiver.equals(other));
      case "hashCode()" -> receiver.hashCode();
      case "compareTo(L)" -> compare(receiver, Objects.requireNonNull(other));
      case "isEmpty()" -> Primitive.bits(((String) receiver).isEmpty());
      case "indexOf(I)" -> ((String) receiver).indexOf((int) number);
      case "indexOf(L)" -> ((String) receiver).indexOf((String) other);
      case "lastIndexOf(I)" -> ((String) receiver).lastIndexOf((int) number);
      case "startsWith(L)" -> Primitive.bits(((String) receiver).startsWith((String) other));
      case "endsWith(L)" -> Primitive.bits(((String) receiver).endsWith((String) other));
      case "intValue()" -> ((Number) receiver).intValue();
      case "longValue()" -> ((Number) receiver).longValue();
      case "floatValue()" -> Arithmetic.bits(((Number) receiver).floatValue());
      case "doubleValue()" -> Arithmetic.bits(((Number) receiver).doubleValue());
      case "charValue()" -> (char) receiver;
      case "booleanValue()" -> Primitive.bits((Boolean) receiver);
      default -> throw StandardLibrary.unimplemented(key);
    };
  }

  @SuppressWarnings("unchecked") // The guest's own cast has made both the same class.
  private static int compare(Object receiver, Object other) {
    return ((Comparable<Object>) receiver).compareTo(other);
  }
}
