package lanternpay;

/** A request that the caller must correct. */
final class BadRequest extends RuntimeException {
  BadRequest(String reason) {
    super(reason);
  }
}
