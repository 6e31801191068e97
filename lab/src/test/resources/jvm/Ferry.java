import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;

/** A plugin with state, a subclass, a constant object and a lambda, all of which code can name. */
public class Ferry implements IntFunction<Object> {
  static class Log {
    int trips;

    int next() {
      return trips += /*or 2*/ 1;
    }
  }

  static final Log LOG = new Log();

  @Override
  public Object apply(int i) {
    if (!Harbour.open || i % 2 == 0) {
      return "closed";
    }
    IntUnaryOperator fare = trips -> Math.max(trips, 0) * 100 + Harbour.Pilot.fee();
    return fare.applyAsInt(LOG.next()) + Harbour.Customs.weigh(new Harbour.Cargo());
  }
}
