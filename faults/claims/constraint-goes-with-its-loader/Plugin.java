import java.util.function.IntPredicate;

public class Plugin implements IntPredicate {
  static final Class<?> MARK = Host.Rush.class;

  public boolean isRush(Order order) {
    return (Object) order instanceof Host.Rush;
  }

  @Override
  public boolean test(int orders) {
    return isRush(orders == 0 ? null : new Order());
  }
}
