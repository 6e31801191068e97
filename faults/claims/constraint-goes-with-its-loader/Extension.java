/** While it is loaded, a constraint binds the plugin's loader to this one's orders. */
public class Extension extends Plugin {
  static final Class<?> ORDERS = Order.class;

  @Override
  public boolean isRush(Order order) {
    return false;
  }
}
