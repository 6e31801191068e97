package fleetwarm.client;

import fleetwarm.codec.MalformedException;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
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

  private final Set<DatagramSocket> open = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  /** The server that answered last is asked first. */
  private volatile int preferred;

  /**
   * Returns no address if the servers know none, or if there are no servers.
   *
   * @param settings the words of each line of the file
   * @throws IOException if the servers are silent
   */
  List<InetAddress> lookUp(String host, List<List<String>> settings) throws IOException {
    List<InetSocketAddress> servers = servers(settings);
    for (String name : candidates(host, settings)) {
      List<InetAddress> found = ask(new NameQuery(name, NameQuery.IPV4), servers);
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
    for (DatagramSocket socket : open) {
      socket.close();
    }
  }

  /** A server is an address, or {@code [ADDRESS]:PORT}. */
  private static List<InetSocketAddress> servers(List<List<String>> settings) {
    List<InetSocketAddress> servers = new ArrayList<>();
    for (List<String> line : settings) {
      if (line.get(0).equals("nameserver") && line.size() > 1 && Resolver.isLiteral(line.get(1))) {
        String text = line.get(1);
        int end = text.indexOf("]:");
        servers.add(
            end < 0
                ? new InetSocketAddress(text, PORT)
                : new InetSocketAddress(text.substring(1, end), number(text.substring(end + 2))));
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
  private @Nullable List<InetAddress> ask(NameQuery query, List<InetSocketAddress> servers)
      throws IOException {
    int first = preferred;
    for (int waitMs : ROUNDS_MS) {
      int silent = 0;
      for (int i = first; i < first + servers.size(); i++) {
        try {
          List<InetAddress> found =
              query.read(exchange(query, servers.get(i % servers.size()), waitMs));
          preferred = i % servers.size();
          return found;
        } catch (SocketTimeoutException e) {
          silent++;
        } catch (SocketException | MalformedException absentOrUnable) {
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

  private byte[] exchange(NameQuery query, InetSocketAddress server, int waitMs)
      throws IOException {
    DatagramSocket socket = new DatagramSocket();
    open.add(socket);
    try (socket) {
      if (closed) {
        throw new SocketException("closed");
      }
      socket.connect(server);
      socket.setSoTimeout(waitMs);
      socket.send(new DatagramPacket(query.bytes, query.bytes.length));
      DatagramPacket reply = new DatagramPacket(new byte[MAX_REPLY_BYTES], MAX_REPLY_BYTES);
      socket.receive(reply);
      return Arrays.copyOf(reply.getData(), reply.getLength());
    } finally {
      open.remove(socket);
    }
  }
}
