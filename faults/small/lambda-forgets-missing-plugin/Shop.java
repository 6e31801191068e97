import java.util.function.Function;

/** The two rules are sites of their own. The two coupons' sites share a constant for their type. */
public class Shop {
  public static String handle(String request) {
    Object made =
        switch (request) {
          case "rule" -> (Rule) cents -> cents / 10;
          case "other rule" -> (Rule) cents -> cents / 20;
          case "coupon" -> (Function<Coupon, String>) coupon -> "one";
          case "other coupon" -> (Function<Coupon, String>) coupon -> "other";
          default -> request;
        };
    return made == null ? "" : request + " works";
  }
}
