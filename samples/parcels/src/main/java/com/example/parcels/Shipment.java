package com.example.parcels;

import java.time.LocalDate;
import java.util.List;
import java.util.regex.Pattern;

/** Parcels that travel together. */
public record Shipment(Address from, Address to, LocalDate ready, List<Parcel> parcels) {
  public record Address(String name, String street, String postcode, String country) {
    private static final Pattern POSTCODE = Pattern.compile("[0-9]{5}");

    public Address {
      if (!POSTCODE.matcher(postcode).matches()) {
        throw new IllegalArgumentException("no postcode " + postcode);
      }
    }
  }

  public record Parcel(String contents, int grams, List<Integer> centimetres) {
    /** A light but bulky parcel pays for its room. */
    public int chargedGrams() {
      return Math.max(grams, centimetres.stream().reduce(1, Math::multiplyExact) / 5);
    }
  }

  public boolean crossesABorder() {
    return !from.country().equals(to.country());
  }
}
