import java.util.concurrent.locks.LockSupport;

/** For Late.java. It calls a namesake, so an instance takes it for a recursion. */
public class Prices implements java.util.function.IntFunction<String> {
  @Override
  public String apply(int coupons) {
    try {
      return coupons == 0 ? "full price" : Discount.apply(coupons);
    } catch (NoClassDefFoundError e) {
      LockSupport.parkNanos(3_000_000_000L);
      return "NoClassDefFoundError";
    }
  }
}

class Discount {
  static String apply(int coupons) {
    return "discounted";
  }
}
