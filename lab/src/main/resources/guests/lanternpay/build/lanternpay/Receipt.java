package lanternpay;

/** The response to a payment. */
final class Receipt {
  private Receipt() {}

  static String of(String outcome, Payment payment) {
    StringBuilder line = new StringBuilder(96).append(outcome);
    line.append(" fee=").append(payment.fee).append(" tax=").append(payment.tax);
    line.append(" risk=").append(payment.risk).append(" exposure=").append(payment.exposure);
    line.append(" points=").append(payment.points).append(" owed=").append(payment.account.owed);
    if (payment.shard >= 0) {
      line.append(" shard=").append(payment.shard);
    }
    if (payment.unroundedFee >= 0) {
      line.append(" unrounded=").append(payment.unroundedFee);
    }
    return line.toString();
  }
}
