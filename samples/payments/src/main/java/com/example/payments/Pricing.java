package com.example.payments;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.util.Currency;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Exchange rates, fees and instalment plans. */
final class Pricing {
  record Instalment(LocalDate due, BigDecimal amount) {}

  record Plan(String total, List<Instalment> instalments) {}

  private static final Map<String, BigDecimal> PER_EURO =
      Map.of(
          "EUR",
          BigDecimal.ONE,
          "USD",
          new BigDecimal("1.0832"),
          "GBP",
          new BigDecimal("0.8561"),
          "JPY",
          new BigDecimal("163.27"),
          "SEK",
          new BigDecimal("11.412"));
  private static final BigDecimal MONTHLY_INTEREST = new BigDecimal("1.0065");

  private Pricing() {}

  static BigDecimal convert(BigDecimal amount, Currency from, Currency to) {
    BigDecimal converted =
        from.equals(to)
            ? amount
            : amount.multiply(rate(to)).divide(rate(from), MathContext.DECIMAL64);
    return converted.setScale(to.getDefaultFractionDigits(), Settings.ROUNDING);
  }

  static BigDecimal fee(BigDecimal amount, Method method) {
    int points =
        Settings.FEE_BASIS_POINTS
            + (method instanceof Method.Card card && !card.present() ? 35 : 0);
    return amount
        .multiply(BigDecimal.valueOf(points, 4))
        .setScale(amount.scale(), Settings.ROUNDING);
  }

  static Plan quote(Request.Quote quote) {
    BigDecimal owed =
        convert(
            quote
                .amount()
                .multiply(MONTHLY_INTEREST.pow(quote.instalments() - 1, MathContext.DECIMAL64)),
            quote.from(),
            quote.to());
    BigDecimal each = owed.divide(BigDecimal.valueOf(quote.instalments()), RoundingMode.UP);
    List<Instalment> instalments =
        IntStream.range(0, quote.instalments())
            .mapToObj(month -> new Instalment(workingDay(quote.first().plusMonths(month)), each))
            .toList();
    return new Plan(String.format("%,.2f %s", owed, quote.to()), instalments);
  }

  static LocalDate workingDay(LocalDate day) {
    return switch (day.getDayOfWeek()) {
      case SATURDAY -> day.plusDays(2);
      case SUNDAY -> day.plusDays(1);
      default -> day;
    };
  }

  private static BigDecimal rate(Currency currency) {
    return Optional.ofNullable(PER_EURO.get(currency.getCurrencyCode()))
        .orElseThrow(() -> new Declined("no rate for " + currency));
  }
}
