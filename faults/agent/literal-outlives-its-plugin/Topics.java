import java.util.function.IntFunction;

/** The plugin. */
public class Topics implements IntFunction<String> {
  @Override
  public String apply(int order) {
    return order >= 0 ? "plugin-orders" : null;
  }
}
