package com.example.parcels;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Prices and delivery days. */
public final class Tariff {
  public enum Speed {
    ECONOMY(5, 310, 31_500),
    STANDARD(3, 470, 31_500),
    EXPRESS(1, 1_150, 20_000);

    private final int days;
    private final int centsAKilogram;
    private final int mostGrams;

    Speed(int days, int centsAKilogram, int mostGrams) {
      this.days = days;
      this.centsAKilogram = centsAKilogram;
      this.mostGrams = mostGrams;
    }
  }

  public record Offer(Speed speed, BigDecimal price, LocalDate arrives) {}

  private static final int FUEL_PERCENT = Integer.getInteger("parcels.fuel-percent", 12);
  private static final boolean SATURDAYS = Boolean.getBoolean("parcels.saturdays");

  private Tariff() {}

  /** The cheapest first. */
  static List<Offer> offers(Shipment shipment) {
    return Stream.of(Speed.values())
        .filter(speed -> shipment.parcels().stream().allMatch(it -> it.grams() <= speed.mostGrams))
        .map(speed -> offer(shipment, speed))
        .sorted(Comparator.comparing(Offer::price))
        .toList();
  }

  static BigDecimal insurance(BigDecimal value) {
    return value.multiply(new BigDecimal("0.0125")).setScale(2, RoundingMode.UP);
  }

  static Stream<LocalDate> workingDaysFrom(LocalDate first) {
    return Stream.iterate(first, day -> day.plusDays(1))
        .filter(day -> day.getDayOfWeek() != DayOfWeek.SUNDAY)
        .filter(day -> SATURDAYS || day.getDayOfWeek() != DayOfWeek.SATURDAY);
  }

  private static Offer offer(Shipment shipment, Speed speed) {
    int factor = shipment.crossesABorder() ? 2 : 1;
    long grams = shipment.parcels().stream().mapToLong(Shipment.Parcel::chargedGrams).sum();
    BigDecimal price =
        BigDecimal.valueOf(grams * speed.centsAKilogram * factor, 5)
            .multiply(BigDecimal.valueOf(100L + FUEL_PERCENT, 2))
            .setScale(2, RoundingMode.HALF_UP);
    LocalDate arrives =
        workingDaysFrom(shipment.ready())
            .skip((long) speed.days * factor)
            .findFirst()
            .orElseThrow();
    return new Offer(speed, price, arrives);
  }
}
