package fleetwarm.app.training;

import java.util.Arrays;
import java.util.function.LongUnaryOperator;

/** The guest of the training run. It touches the parts of the language that most guests do. */
public final class Sample {
  private static final int FEE = Integer.getInteger("fee", 3);

  private enum Kind {
    SMALL,
    LARGE
  }

  private record Order(Kind kind, long amount) {}

  private Sample() {}

  public static String handle(String request) {
    String[] words = request.split(" ");
    long[] amounts = new long[8];
    try {
      Arrays.fill(amounts, Long.parseLong(words[0].trim()));
    } catch (NumberFormatException e) {
      return "bad request: " + e.getMessage();
    }
    LongUnaryOperator withFee = amount -> amount + FEE + words.length;
    long sum = 0;
    for (long amount : amounts) {
      sum = StrictMath.max(sum, withFee.applyAsLong(amount));
    }
    Order order = new Order(sum > 100 ? Kind.LARGE : Kind.SMALL, sum);
    return order + " " + Math.abs(order.hashCode() / 2.0);
  }
}
