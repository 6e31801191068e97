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

  /** Each round asks every server, and waits so long for each. */
  private static final int[] ROUNDS_MS = {1_000, 4_000};

  private final Set<Socket> open = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  /** The server that answered last is asked first. */
  private volatile int preferred;

  /**
   * Returns no address if the servers know none, or if there are no servers.
   *
   * @param settings the words of each line of the file
   * @throws IOException if the servers are silent
   */
  List<String> lookUp(String host, List<List<String>> settings) throws IOException {
    List<Address> servers = servers(settings);
    for (String name : candidates(host, settings)) {
      List<String> found = ask(new NameQuery(name, NameQuery.IPV4), servers);
      if (found != null && found.isEmpty()) {
        found = ask(new NameQuery(name, NameQuery.IPV6), servers);
      }
      if (found != null && !found.isEmpty()) {
        return found;
      }
    }
    return List.of();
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
  private @Nullable List<String> ask(NameQuery query, List<Address> servers) throws IOException {
    int first = preferred;
    for (int waitMs : ROUNDS_MS) {
      int silent = 0;
      for (int i = first; i < first + servers.size(); i++) {
        try {
          List<String> found = query.read(exchange(query, servers.get(i % servers.size()), waitMs));
          preferred = i % servers.size();
          return found;
        } catch (SocketTimeoutException e) {
          silent++;
        } catch (IOException | MalformedException absentOrUnable) {
          if (closed) {
            throw new IOException("the lookup was given up", absentOrUnable);
          }
        }
      }
      if (silent == 0) {
        return null;
      }
    }
    throw new SocketTimeoutException("no name server answers");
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
