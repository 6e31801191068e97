package lanternpay;

/** One operation on a card, and what its programme's flow decides about it. */
public final class Payment {
  final Programme programme;
  final Account account;
  public final long amount;
  public final Currency currency;
  public final boolean online;
  public final boolean foreign;
  public final int items;
  public final int velocity;
  public final Gateway gateway;

  long fee;
  long tax;
  long risk;
  long exposure;
  long points;
  int shard = -1;
  long unroundedFee = -1;

  Payment(
      Programme programme,
      Account account,
      long amount,
      Currency currency,
      boolean online,
      int items,
      Gateway gateway) {
    this.programme = programme;
    this.account = account;
    this.amount = amount;
    this.currency = currency;
    this.online = online;
    this.foreign = currency != Currency.USD;
    this.items = items;
    this.velocity = account.velocity;
    this.gateway = gateway;
  }

  /** Sets the charges, which are given in millionths of a minor unit. */
  public void charge(long fineFee, long fineTax) {
    fee = Money.round(fineFee) + Fees.processing();
    tax = Money.round(fineTax);
    if (Instance.DEBUG) {
      unroundedFee = fineFee;
    }
  }

  public void assess(long risk, long exposure, long points) {
    this.risk = risk;
    this.exposure = exposure;
    this.points = points;
  }

  /** Keeps the payment on the instance that took it, and tells the caller which that is. */
  public void bookOnThisShard() {
    shard = Instance.SHARD;
  }
}
