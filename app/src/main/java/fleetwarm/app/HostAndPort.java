package fleetwarm.app;

import fleetwarm.sharing.cli.UsageException;

/** An address as the user wrote it, not yet looked up. An IPv6 host keeps its brackets. */
record HostAndPort(String host, int port) {
  static HostAndPort parse(String option, String text) throws UsageException {
    int colon = text.lastIndexOf(':');
    int port;
    try {
      port = Integer.parseInt(text.substring(colon + 1));
    } catch (NumberFormatException e) {
      port = -1;
    }
    if (colon < 1 || port < 0 || port > 0xFFFF || text.indexOf('/') >= 0) {
      throw new UsageException(
          option + " needs HOST:PORT, such as 127.0.0.1:8080, not '" + text + "'");
    }
    return new HostAndPort(text.substring(0, colon), port);
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
