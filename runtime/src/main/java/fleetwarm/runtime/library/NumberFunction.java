package fleetwarm.runtime.library;

import fleetwarm.runtime.code.Arithmetic;
import fleetwarm.runtime.code.NaNs;
import fleetwarm.runtime.model.Native;
import fleetwarm.runtime.model.Routine;

/** The frequent functions of {@code Math} and the boxes whose results are exactly specified. */
final class NumberFunction extends Native.Function {
  private final String key;

  NumberFunction(String key, Routine routine) {
    super(routine);
    this.key = key;
  }

  @Override
  public long apply(long a, long b) {
    return switch (key) {
      case "Math.min(II)", "Math.min(JJ)" -> Math.min(a, b);
      case "Math.max(II)", "Math.max(JJ)" -> Math.max(a, b);
      case "Math.abs(I)" -> Math.abs((int) a);
      case "Math.abs(J)" -> Math.abs(a);
      case "Math.floorDiv(II)" -> Math.floorDiv((int) a, (int) b);
      case "Math.floorDiv(JI)", "Math.floorDiv(JJ)" -> Math.floorDiv(a, b);
      case "Math.floorMod(II)", "Math.floorMod(JI)", "Math.floorMod(JJ)" -> Math.floorMod(a, b);
      case "Math.addExact(II)" -> Math.addExact((int) a, (int) b);
      case "Math.addExact(JJ)" -> Math.addExact(a, b);
      case "Math.subtractExact(II)" -> Math.subtractExact((int) a, (int) b);
      case "Math.subtractExact(JJ)" -> Math.subtractExact(a, b);
      case "Math.multiplyExact(II)" -> Math.multiplyExact((int) a, (int) b);
      case "Math.multiplyExact(JJ)" -> Math.multiplyExact(a, b);
      case "Integer.compare(II)", "Long.compare(JJ)" -> Long.compare(a, b);
      case "Integer.bitCount(I)" -> Integer.bitCount((int) a);
      case "Integer.numberOfLeadingZeros(I)" -> Integer.numberOfLeadingZeros((int) a);
      case "Integer.numberOfTrailingZeros(I)" -> Integer.numberOfTrailingZeros((int) a);
      case "Integer.rotateLeft(II)" -> Integer.rotateLeft((int) a, (int) b);
      case "Integer.rotateRight(II)" -> Integer.rotateRight((int) a, (int) b);
      case "Long.hashCode(J)" -> Long.hashCode(a);
      case "Long.bitCount(J)" -> Long.bitCount(a);
      case "Long.numberOfLeadingZeros(J)" -> Long.numberOfLeadingZeros(a);
      case "Long.numberOfTrailingZeros(J)" -> Long.numberOfTrailingZeros(a);
      case "Long.rotateLeft(JI)" -> Long.rotateLeft(a, (int) b);
      case "Long.rotateRight(JI)" -> Long.rotateRight(a, (int) b);
      case "Double.longBitsToDouble(J)" -> a;
      case "Character.isDigit(C)" -> Primitive.bits(Character.isDigit((char) a));
      case "Character.isLetter(C)" -> Primitive.bits(Character.isLetter((char) a));
      case "Character.isLetterOrDigit(C)" -> Primitive.bits(Character.isLetterOrDigit((char) a));
      case "Character.isWhitespace(C)" -> Primitive.bits(Character.isWhitespace((char) a));
      case "Character.toUpperCase(C)" -> Character.toUpperCase((char) a);
      case "Character.toLowerCase(C)" -> Character.toLowerCase((char) a);
      default -> onDoubles(a, b);
    };
  }

  private long onDoubles(long left, long right) {
    double a = Arithmetic.asDouble(left);
    double b = Arithmetic.asDouble(right);
    return switch (key) {
      case "Math.min(DD)" -> NaNs.settle(Math.min(a, b), left, right);
      case "Math.max(DD)" -> NaNs.settle(Math.max(a, b), left, right);
      case "Math.abs(D)" -> left & Long.MAX_VALUE;
      case "Math.floor(D)" -> NaNs.settle(Math.floor(a), left, left);
      case "Math.ceil(D)" -> NaNs.settle(Math.ceil(a), left, left);
      case "Math.rint(D)" -> NaNs.settle(Math.rint(a), left, left);
      case "Math.sqrt(D)" -> NaNs.settle(Math.sqrt(a), left, left);
      case "Math.round(D)" -> Math.round(a);
      case "Double.compare(DD)" -> Double.compare(a, b);
      case "Double.hashCode(D)" -> Double.hashCode(a);
      case "Double.doubleToLongBits(D)" -> Double.doubleToLongBits(a);
      default -> throw StandardLibrary.unimplemented(key);
    };
  }
}
