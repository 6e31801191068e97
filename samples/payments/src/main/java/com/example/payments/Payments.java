package com.example.payments;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.Currency;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The business rules. */
public final class Payments {
  record Receipt(Books.Payment payment, int risk, LocalDate paidOut, String signature) {}

  record Refunded(String payment, BigDecimal amount, BigDecimal left) {}

  record Statement(String merchant, Map<LocalDate, BigDecimal> byDay, List<String> lines) {}

  record Payout(String merchant, int payments, List<Books.Takings> takings) {}

  private static final DateTimeFormatter STAMP =
      DateTimeFormatter.ofPattern("EEE d MMM HH:mm", Locale.US).withZone(Settings.ZONE);
  private static final Currency EURO = Currency.getInstance("EUR");

  private final Books books;

  Payments(Books books) {
    this.books = books;
  }

  Books.Merchant onboard(Request.Onboard request) {
    var merchant =
        new Books.Merchant(
            request.merchant(), request.name().strip(), request.currency().getCurrencyCode());
    books.save(merchant);
    return merchant;
  }

  Receipt charge(Request.Charge charge) {
    Books.Merchant merchant = merchant(charge.merchant());
    if (books.payment(charge.id()).isPresent()) {
      throw new Declined("payment " + charge.id() + " was made already");
    }
    BigDecimal total =
        charge.items().stream()
            .map(item -> item.price().multiply(BigDecimal.valueOf(item.quantity())))
            .reduce(BigDecimal.ZERO, BigDecimal::add);
    LocalDate today = LocalDate.ofInstant(charge.at(), Settings.ZONE);
    int risk =
        charge.method().risk(today)
            + Pricing.convert(total, charge.currency(), EURO).intValue() / 200;
    if (Settings.CHECKS_VELOCITY) {
      risk += 6 * books.paymentsSince(charge.payer(), charge.at().minus(Duration.ofHours(1)));
    }
    if (risk > Settings.RISK_LIMIT) {
      throw new Declined("a risk of " + risk + " is too high for " + merchant.name());
    }
    BigDecimal amount =
        Pricing.convert(total, charge.currency(), Currency.getInstance(merchant.currency()));
    var payment =
        new Books.Payment(
            charge.id(),
            merchant.id(),
            charge.payer(),
            charge.method().label(),
            charge.at(),
            amount,
            Pricing.fee(amount, charge.method()),
            BigDecimal.ZERO);
    books.add(payment);
    return new Receipt(
        payment, risk, Pricing.workingDay(today.plusDays(2)), sign(payment.toString()));
  }

  Refunded refund(Request.Refund refund) {
    Books.Payment payment =
        books
            .payment(refund.payment())
            .orElseThrow(() -> new Declined("no open payment " + refund.payment()));
    BigDecimal amount =
        payment
            .amount()
            .multiply(BigDecimal.valueOf(refund.percent(), 2))
            .setScale(2, Settings.ROUNDING);
    books.refund(payment.id(), amount);
    BigDecimal left = payment.amount().subtract(payment.refunded()).subtract(amount);
    if (left.signum() < 0) {
      throw new Declined("that would refund " + left.negate() + " too much");
    }
    return new Refunded(payment.id(), amount, left);
  }

  Statement statement(Request.Statement request) {
    List<Books.Payment> latest = books.latest(request.merchant(), request.limit());
    Map<LocalDate, BigDecimal> byDay =
        latest.stream()
            .collect(
                Collectors.toMap(
                    payment -> LocalDate.ofInstant(payment.made(), Settings.ZONE),
                    Books.Payment::amount,
                    BigDecimal::add,
                    TreeMap::new));
    List<String> lines =
        latest.stream()
            .map(
                payment ->
                    String.format(
                        "%s %-24s %,10.2f",
                        STAMP.format(payment.made()), payment.method(), payment.amount()))
            .toList();
    return new Statement(merchant(request.merchant()).name(), byDay, lines);
  }

  Payout settle(Request.Settle request) {
    List<Books.Takings> takings = books.takings(request.merchant());
    return new Payout(
        merchant(request.merchant()).name(), books.forgetPayments(request.merchant()), takings);
  }

  private Books.Merchant merchant(int id) {
    return books.merchant(id).orElseThrow(() -> new Declined("no merchant " + id));
  }

  private static String sign(String text) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(Settings.SIGNING_KEY.getBytes(UTF_8), "HmacSHA256"));
      return HexFormat.of().formatHex(mac.doFinal(text.getBytes(UTF_8)), 0, 12);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
