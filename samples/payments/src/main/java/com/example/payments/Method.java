package com.example.payments;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import jakarta.validation.constraints.NotBlank;
import jakarta.validation.constraints.NotNull;
import jakarta.validation.constraints.Pattern;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.Locale;
import java.util.UUID;
import org.hibernate.validator.constraints.CreditCardNumber;

/** How a payer pays. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
@JsonSubTypes({
  @JsonSubTypes.Type(value = Method.Card.class, name = "card"),
  @JsonSubTypes.Type(value = Method.Debit.class, name = "debit"),
  @JsonSubTypes.Type(value = Method.Wallet.class, name = "wallet")
})
public sealed interface Method {
  /** For receipts, without the full number. */
  String label();

  int risk(LocalDate today);

  record Card(@NotNull @CreditCardNumber String number, @NotNull YearMonth expires, boolean present)
      implements Method {
    @Override
    public String label() {
      return (number.startsWith("4") ? "visa" : "mastercard")
          + " *"
          + number.substring(number.length() - 4);
    }

    @Override
    public int risk(LocalDate today) {
      if (expires.atEndOfMonth().isBefore(today)) {
        throw new Declined("the card expired in " + expires);
      }
      return present ? 5 : 25;
    }
  }

  record Debit(
      @NotNull @Pattern(regexp = "[A-Z]{2}\\d{12,30}") String iban, @NotBlank String holder)
      implements Method {
    @Override
    public String label() {
      return "debit " + iban.replaceAll("(?<=.{4}).(?=.{3})", "*");
    }

    @Override
    public int risk(LocalDate today) {
      return (iban.startsWith("DE") ? 10 : 20)
          + (today.getDayOfWeek() == DayOfWeek.SUNDAY ? 10 : 0);
    }
  }

  record Wallet(@NotBlank String provider, @NotNull UUID token) implements Method {
    @Override
    public String label() {
      return provider.toLowerCase(Locale.ROOT)
          + " "
          + Long.toHexString(token.getMostSignificantBits() >>> 40);
    }

    @Override
    public int risk(LocalDate today) {
      return switch (provider) {
        case "Pocket", "Tap" -> 8;
        case "Coin" -> 45;
        default -> 30;
      };
    }
  }
}
