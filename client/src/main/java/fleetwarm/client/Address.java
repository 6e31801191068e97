package fleetwarm.client;

import java.util.ArrayList;
import java.util.List;

/** Where a node listens. A name is looked up for each new connection, on a client thread. */
public record Address(String host, int port) {
  private static final int MAX_ADDRESSES = 64;

  /**
   * Reads {@code HOST:PORT,...}, with IPv6 addresses in brackets.
   *
   * @throws IllegalArgumentException with a message for the user
   */
  public static List<Address> parseList(String text) {
    List<Address> addresses = new ArrayList<>();
    for (String item : text.split(",")) {
      if (!item.isBlank()) {
        addresses.add(parse(item.strip()));
      }
    }
    if (addresses.isEmpty() || addresses.size() > MAX_ADDRESSES) {
      throw new IllegalArgumentException("name 1 to 64 cache nodes, as HOST:PORT,HOST:PORT,...");
    }
    return addresses;
  }

  /** Reads one {@code HOST:PORT}, and fails as {@link #parseList} does. */
  public static Address parseOne(String text) {
    if (text.isBlank() || text.contains(",")) {
      throw new IllegalArgumentException("'" + text + "' is not one HOST:PORT");
    }
    return parse(text.strip());
  }

  /** Of an IPv4 or IPv6 address as a lookup spells it. */
  public static Address ofLiteral(String literal, int port) {
    return new Address(literal.contains(":") ? "[" + literal + "]" : literal, port);
  }

  private static Address parse(String text) {
    int colon = text.lastIndexOf(':');
    String host = text.substring(0, Math.max(colon, 0));
    boolean valid = !host.isEmpty() && (host.startsWith("[") || host.indexOf(':') < 0);
    for (int i = 0; i < host.length(); i++) {
      valid &= host.charAt(i) > ' ' && host.charAt(i) != '/';
    }
    int port;
    try {
      port = Integer.parseInt(text.substring(colon + 1));
    } catch (NumberFormatException e) {
      port = 0;
    }
    if (!valid || port < 1 || port > 0xFFFF) {
      throw new IllegalArgumentException(
          "the cache address '" + text + "' is not HOST:PORT with a port from 1 to 65535");
    }
    return new Address(host, port);
  }

  /**
   * The domain that this host adds to a node's own name, or to that name's domain; else the empty
   * string. It is ".eu" for both a.cache.eu and cache.eu, if the node calls itself a.cache.
   */
  public String domainAddedTo(Address own) {
    String parent = own.host.substring(own.host.indexOf('.') + 1);
    if (host.startsWith(own.host + ".")) {
      return host.substring(own.host.length());
    }
    boolean isOfParent = !Resolver.isLiteral(host) && host.startsWith(parent + ".");
    return isOfParent ? host.substring(parent.length()) : "";
  }

  public Address in(String domain) {
    return Resolver.isLiteral(host) ? this : new Address(host + domain, port);
  }

  /** Or -1. A record's equals would take a cold JVM tens of milliseconds. */
  int placeIn(List<Address> addresses) {
    for (int i = 0; i < addresses.size(); i++) {
      if (addresses.get(i).port == port && addresses.get(i).host.equals(host)) {
        return i;
      }
    }
    return -1;
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
