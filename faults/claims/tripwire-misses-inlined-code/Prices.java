/** For Late.java. The instruction that fails is in another class than the method with the code. */
public class Prices implements java.util.function.IntFunction<String> {
  @Override
  public String apply(int coupons) {
    return Coupons.redeem(coupons);
  }
}

class Coupons {
  static String redeem(int coupons) {
    try {
      return coupons == 0 ? "full price" : Discount.name();
    } catch (NoClassDefFoundError e) {
      return "NoClassDefFoundError";
    }
  }
}

class Discount {
  static String name() {
    return "discounted";
  }
}
