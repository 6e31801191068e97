package com.example.payments;

/** A well-formed request that cannot be carried out. Its transaction is rolled back. */
final class Declined extends RuntimeException {
  Declined(String reason) {
    super(reason);
  }
}
