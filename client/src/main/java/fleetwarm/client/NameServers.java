package fleetwarm.client;

import fleetwarm.codec.MalformedException;
import java.io.IOException;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Asks the name servers of a {@code resolv.conf}, along its search list. Any thread may call it.
 */
final class NameServers {
  private static final int PORT = 53;
  private static final int MAX_REPLY_BYTES = 512;

  /** Each round goes along the search list, asks every server, and waits so long for each. */
  private static final int[] ROUNDS_MS = {1_000, 4_000};

  private final Set<Socket> open = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  /** The server that answered last is asked first. */
  private volatile int preferred;

  /**
   * Returns no address if the servers know none, or if there are no servers.
   *
   * @param settings the words of each line of the file
   * @param failed addresses that did not lead to the host. Some networks drop questions for IPv6
   *     addresses, so those are asked only if this leaves no IPv4 address.
   * @throws IOException if the servers are silent
   */
  List<String> lookUp(String host, List<List<String>> settings, List<String> failed)
      throws IOException {
    List<Address> servers = servers(settings);
    for (int waitMs : ROUNDS_MS) {
      boolean metSilence = false;
      boolean searches = true;
      for (String name : candidates(host, settings)) {
        boolean isAsItIs = name.equals(host);
        try {
          List<String> found =
              searches || isAsItIs ? addressesOf(name, failed, servers, waitMs) : List.of();
          if (!found.isEmpty()) {
            return found;
          }
        } catch (SocketTimeoutException silence) {
          // Under a later domain the name may be another host's.
          searches &= isAsItIs;
          metSilence = true;
        }
      }
      if (!metSilence) {
        return List.of();
      }
    }
    throw new SocketTimeoutException("no name server answers");
  }

  private List<String> addressesOf(
      String name, List<String> failed, List<Address> servers, int waitMs) throws IOException {
    List<String> found = ask(new NameQuery(name, NameQuery.IPV4), servers, waitMs);
    if (found == null) {
      return List.of();
    }
    try {
      if (failed.containsAll(found)) {
        List<String> more = ask(new NameQuery(name, NameQuery.IPV6), servers, waitMs);
        found.addAll(more == null ? List.of() : more);
      }
    } catch (SocketTimeoutException silence) {
      if (found.isEmpty()) {
        throw silence;
      }
    }
    return found;
  }

  void close() {
    closed = true;
    for (Socket socket : open) {
      socket.close();
    }
  }

  /** A server is an address, or {@code [ADDRESS]:PORT}. */
  private static List<Address> servers(List<List<String>> settings) {
    List<Address> servers = new ArrayList<>();
    for (List<String> line : settings) {
      if (line.get(0).equals("nameserver") && line.size() > 1 && Resolver.isLiteral(line.get(1))) {
        String text = line.get(1);
        int end = text.indexOf("]:");
        servers.add(
            end < 0
                ? new Address(text, PORT)
                : new Address(text.substring(1, end), number(text.substring(end + 2))));
      }
    }
    return servers;
  }

  /** A name with few dots is tried under the search list's domains before it is tried as it is. */
  private static List<String> candidates(String host, List<List<String>> settings) {
    if (host.endsWith(".")) {
      return List.of(host);
    }
    List<String> domains = List.of();
    int leastDots = 1;
    for (List<String> line : settings) {
      if (line.get(0).equals("search") || line.get(0).equals("domain")) {
        domains = line.subList(1, line.size());
      }
      for (String word : line) {
        if (line.get(0).equals("options") && word.startsWith("ndots:")) {
          leastDots = number(word.substring("ndots:".length()));
        }
      }
    }
    List<String> names = new ArrayList<>();
    for (String domain : domains) {
      names.add(host + "." + domain);
    }
    int dots = host.length() - host.replace(".", "").length();
    names.add(dots >= leastDots ? 0 : names.size(), host);
    return names;
  }

  private static int number(String digits) {
    try {
      return Integer.parseInt(digits);
    } catch (NumberFormatException e) {
      return 0;
    }
  }

  /** Returns null if there is no such name, or no server that could tell. */
  private @Nullable List<String> ask(NameQuery query, List<Address> servers, int waitMs)
      throws IOException {
    int first = preferred;
    SocketTimeoutException silence = null;
    for (int i = first; i < first + servers.size(); i++) {
      try {
        List<String> found = query.read(exchange(query, servers.get(i % servers.size()), waitMs));
        preferred = i % servers.size();
        return found;
      } catch (SocketTimeoutException e) {
        silence = e;
      } catch (IOException | MalformedException absentOrUnable) {
        if (closed) {
          throw new IOException("the lookup was given up", absentOrUnable);
        }
      }
    }
    if (silence != null) {
      throw silence;
    }
    return null;
  }

  private byte[] exchange(NameQuery query, Address server, int waitMs) throws IOException {
    Socket socket = Sockets.current().udp();
    open.add(socket);
    try {
      if (closed) {
        throw new SocketException("closed");
      }
      socket.connect(server.host(), server.port(), waitMs);
      socket.write(query.bytes);
      byte[] reply = new byte[MAX_REPLY_BYTES];
      return Arrays.copyOf(reply, Math.max(0, socket.read(reply, 0, reply.length, waitMs)));
    } finally {
      socket.close();
      open.remove(socket);
    }
  }
}
