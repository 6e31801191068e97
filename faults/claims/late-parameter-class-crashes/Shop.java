/** A price takes an optional coupon. The class Coupon loads with the first order that has one. */
public class Shop {
  interface Discount {
    int percent();
  }

  static class Promotion implements Discount {
    final int percent;

    Promotion(int percent) {
      this.percent = percent;
    }

    @Override
    public int percent() {
      return percent;
    }
  }

  static class Coupon extends Promotion {
    Coupon() {
      super(25);
    }
  }

  static class Clearance extends Promotion {
    Clearance() {
      super(50);
    }
  }

  record Order(int cents, Discount discount) {
    int total() {
      return discount instanceof Promotion promotion
          ? cents - cents * promotion.percent / 100
          : cents;
    }
  }

  static class Prices {
    static int withCoupon(int cents, Coupon coupon) {
      return new Order(cents, coupon).total();
    }

    static int onSale(int cents) {
      return new Order(cents, cents % 2 == 0 ? new Promotion(10) : new Clearance()).total();
    }
  }

  static class Checkout {
    static int redeem() {
      return Prices.withCoupon(1000, new Coupon());
    }
  }

  /** Takes the number of orders without a coupon, and when one has it: never, last or twice. */
  public static void main(String[] args) throws Exception {
    int orders = Integer.parseInt(args[0]);
    if (orders > 1000) {
      Thread.sleep(3000); // Traffic comes after the boot.
    }
    if (args[1].equals("twice")) {
      Checkout.redeem();
    }
    long sum = 0;
    for (int i = 0; i < orders; i++) {
      sum += Prices.withCoupon(i, null) + Prices.onSale(i);
      if (i % 20_000 == 19_999) {
        Thread.sleep(50);
      }
    }
    System.in.read();
    System.out.println("without coupons " + sum);
    if (!args[1].equals("never")) {
      System.out.println("with a coupon " + Checkout.redeem());
    }
  }
}
