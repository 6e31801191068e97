public class Bound implements Host.Rule {
  static final Class<?> MARK = Host.Rush.class;

  @Override
  public boolean isRush(Order order) {
    return (Object) order instanceof Host.Rush;
  }
}
