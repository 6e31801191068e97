package fleetwarm.client;

import java.io.IOException;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses among the addresses of one host. It remembers which have failed and not their places,
 * since name servers change the order. Any thread may call it.
 */
final class Route {
  private static final int MAX_SUSPECTS = 64;

  private final Resolver resolver;
  private final String host;

  /** The addresses whose last use failed, the latest last. */
  private final List<String> suspects = new ArrayList<>();

  /** What the last lookup gave. */
  private volatile List<String> known = List.of();

  Route(Resolver resolver, String host) {
    this.resolver = resolver;
    this.host = host;
  }

  /** Looks the host up. Returns the most promising address that was not tried, if there is one. */
  @Nullable String next(List<String> tried) throws IOException {
    return next(resolver.resolve(host, suspects()), tried);
  }

  /** The same among those that a lookup has just found. */
  @Nullable String next(List<String> literals, List<String> tried) {
    List<String> failed = suspects();
    String best = null;
    known = literals;
    for (String literal : literals) {
      if (!tried.contains(literal)
          && (best == null || failed.indexOf(literal) < failed.indexOf(best))) {
        best = literal;
      }
    }
    return best;
  }

  List<String> known() {
    return known;
  }

  /** Whether the host has an address besides this one that is not known to fail. */
  synchronized boolean hasOtherThan(String literal) {
    for (String other : known) {
      if (!other.equals(literal) && !suspects.contains(other)) {
        return true;
      }
    }
    return false;
  }

  /** Why a host was not reached, in words for the user. */
  static String describe(Exception cause) {
    return cause instanceof UnknownHostException
        ? "the name does not resolve"
        : String.valueOf(cause.getMessage());
  }

  synchronized void worked(String literal) {
    suspects.remove(literal);
  }

  synchronized void failed(String literal) {
    suspects.remove(literal);
    suspects.add(literal);
    if (suspects.size() > MAX_SUSPECTS) {
      suspects.remove(0);
    }
  }

  synchronized List<String> suspects() {
    return new ArrayList<>(suspects);
  }
}
