package lanternpay;

/** One pattern of fraud, and how much it counts toward a payment's risk. */
public interface FraudRule {
  long weight();
}
