package marketstall;

/**
 * Prices baskets for many shops, whose pricing changes all day long. A request is one of:
 *
 * <pre>
 * price SHOP TOTAL ITEMS
 * plugin NUMBER       replaces one hook with a plugin's
 * flag NUMBER on|off  flips one promotion
 * </pre>
 */
public final class Marketstall {
  private static final Shop[] SHOPS = new Shop[4096];
  private static final Object[] HOOKS = Defaults.hooks();

  private Marketstall() {}

  public static String handle(String request) throws ReflectiveOperationException {
    String[] words = request.split(" ");
    int number = Integer.parseInt(words[1]);
    switch (words[0]) {
      case "price":
        long price =
            shop(number).price(Long.parseLong(words[2]), Integer.parseInt(words[3]), HOOKS);
        return "price " + (price + 25);
      case "plugin":
        HOOKS[number] = create("marketstall.Plugin" + number);
        return "installed";
      case "flag":
        Promotions.set(number, words[2].equals("on"));
        return "flipped";
      default:
        throw new IllegalArgumentException(words[0]);
    }
  }

  private static Shop shop(int number) throws ReflectiveOperationException {
    if (SHOPS[number] == null) {
      SHOPS[number] = (Shop) create("marketstall.Shop" + number);
    }
    return SHOPS[number];
  }

  private static Object create(String className) throws ReflectiveOperationException {
    return Class.forName(className).getDeclaredConstructor().newInstance();
  }
}
