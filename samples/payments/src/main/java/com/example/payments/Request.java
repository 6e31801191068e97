package com.example.payments;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import jakarta.validation.Valid;
import jakarta.validation.constraints.DecimalMax;
import jakarta.validation.constraints.DecimalMin;
import jakarta.validation.constraints.Digits;
import jakarta.validation.constraints.Email;
import jakarta.validation.constraints.Max;
import jakarta.validation.constraints.Min;
import jakarta.validation.constraints.NotBlank;
import jakarta.validation.constraints.NotEmpty;
import jakarta.validation.constraints.NotNull;
import jakarta.validation.constraints.Pattern;
import jakarta.validation.constraints.Positive;
import jakarta.validation.constraints.Size;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Currency;
import java.util.List;
import java.util.Map;

/** What a client may ask for. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(value = Request.Onboard.class, name = "onboard"),
  @JsonSubTypes.Type(value = Request.Charge.class, name = "charge"),
  @JsonSubTypes.Type(value = Request.Refund.class, name = "refund"),
  @JsonSubTypes.Type(value = Request.Quote.class, name = "quote"),
  @JsonSubTypes.Type(value = Request.Statement.class, name = "statement"),
  @JsonSubTypes.Type(value = Request.Settle.class, name = "settle")
})
public sealed interface Request {
  Object applyTo(Payments payments);

  record Onboard(
      @Positive int merchant,
      @NotBlank @Size(max = 60) String name,
      @NotNull @Email String email,
      @NotNull Currency currency)
      implements Request {
    @Override
    public Object applyTo(Payments payments) {
      return payments.onboard(this);
    }
  }

  record Item(
      @Pattern(regexp = "[A-Z]{3}-\\d{3,6}") String sku,
      @Min(1) @Max(50) int quantity,
      @NotNull @DecimalMin("0.01") @Digits(integer = 6, fraction = 2) BigDecimal price) {}

  record Charge(
      @NotBlank String id,
      @Positive int merchant,
      @NotNull Instant at,
      @NotNull @Email String payer,
      @NotNull Currency currency,
      @NotNull @Valid Method method,
      @NotEmpty List<@Valid Item> items,
      @Size(max = 8) Map<String, String> metadata)
      implements Request {
    @Override
    public Object applyTo(Payments payments) {
      return payments.charge(this);
    }
  }

  record Refund(@NotBlank String payment, @Min(1) @Max(100) int percent) implements Request {
    @Override
    public Object applyTo(Payments payments) {
      return payments.refund(this);
    }
  }

  record Quote(
      @NotNull @DecimalMin("1") @DecimalMax("50000") BigDecimal amount,
      @NotNull Currency from,
      @NotNull Currency to,
      @Min(1) @Max(36) int instalments,
      @NotNull LocalDate first)
      implements Request {
    @Override
    public Object applyTo(Payments payments) {
      return Pricing.quote(this);
    }
  }

  record Statement(@Positive int merchant, @Min(1) @Max(50) int limit) implements Request {
    @Override
    public Object applyTo(Payments payments) {
      return payments.statement(this);
    }
  }

  /** Pays a merchant out, and forgets those payments. */
  record Settle(@Positive int merchant) implements Request {
    @Override
    public Object applyTo(Payments payments) {
      return payments.settle(this);
    }
  }
}
