package lanternpay;

/**
 * The terms that one group of merchants has agreed to. Each flow consults the policies that the
 * programme subscribes to, and leaves its charges and its assessment in the payment.
 */
public interface Programme {
  void authorize(Payment payment);

  void capture(Payment payment);

  void refund(Payment payment);

  void exchange(Payment payment);
}
