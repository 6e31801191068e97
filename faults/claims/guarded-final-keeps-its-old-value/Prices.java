import java.math.BigDecimal;
import java.util.function.IntUnaryOperator;
import jdk.internal.misc.Unsafe;

/** Overwrites a final that reflection would refuse to write, if it is told which. */
public class Prices {
  record Rate(int percent) {}

  static class Terms {
    static final Rate RATE = new Rate(5);
    static final IntUnaryOperator MARKUP = adding(5);
  }

  static IntUnaryOperator adding(int cents) {
    return price -> price + cents;
  }

  static int ofRecord(int price) {
    return price * Terms.RATE.percent();
  }

  static int ofLambda(int price) {
    return Terms.MARKUP.applyAsInt(price);
  }

  static Object ofJdk() {
    return BigDecimal.TWO;
  }

  public static void main(String[] args) throws Exception {
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      ofRecord(i);
      ofLambda(i);
      ofJdk();
    }
    System.in.read();
    Unsafe unsafe = Unsafe.getUnsafe();
    switch (args[1]) {
      case "ofRecord" ->
          unsafe.putInt(Terms.RATE, unsafe.objectFieldOffset(Rate.class, "percent"), 7);
      case "ofLambda" ->
          unsafe.putInt(
              Terms.MARKUP, unsafe.objectFieldOffset(Terms.MARKUP.getClass(), "arg$1"), 7);
      case "ofJdk" ->
          unsafe.putReference(
              BigDecimal.class,
              unsafe.staticFieldOffset(BigDecimal.class.getField("TWO")),
              new BigDecimal("2.00"));
      default -> {}
    }
    System.out.println(ofRecord(100) + " " + ofLambda(100) + " " + ofJdk());
  }
}
