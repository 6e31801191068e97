package lanternpay;

/** A route to the card networks. The build has one, and plugins bring more. */
public interface Gateway {
  String name();

  /** The currency that this gateway takes over once it is installed. */
  Currency currency();

  /** What the route costs, in millionths of a minor unit. */
  long surcharge(long amount);
}
