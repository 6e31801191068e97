package fleetwarm.app.serve;

/** A request that cannot be read to its end. It gets this response, and its connection closes. */
final class BadRequest extends Exception {
  final Response response;

  BadRequest(String status, String reason) {
    super(reason, null, false, false);
    this.response = Response.text(status, reason + "\n");
  }

  BadRequest(String reason) {
    this("400 Bad Request", reason);
  }
}
