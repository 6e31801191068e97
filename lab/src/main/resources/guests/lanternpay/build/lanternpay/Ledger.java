package lanternpay;

import java.util.Arrays;

/** The open batch: an account for each card, and running totals. */
final class Ledger {
  private final Account[] accounts = new Account[1024];
  private long payments;
  private long turnover;
  private long fees;

  Account use(int card) {
    if (card < 0 || card >= accounts.length) {
      throw new BadRequest("unknown card " + card);
    }
    Account account = accounts[card];
    if (account == null) {
      account = new Account();
      accounts[card] = account;
    }
    account.use(payments++);
    return account;
  }

  void book(long amount, long fee) {
    turnover += amount;
    fees += fee;
  }

  /** Reports the batch and opens an empty one. */
  String settle() {
    String report = "settled payments=" + payments + " turnover=" + turnover + " fees=" + fees;
    Arrays.fill(accounts, null);
    payments = 0;
    turnover = 0;
    fees = 0;
    return report;
  }
}
