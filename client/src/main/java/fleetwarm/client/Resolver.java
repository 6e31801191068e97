package fleetwarm.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedReader;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringTokenizer;
import org.jspecify.annotations.Nullable;

/**
 * Looks up host names in the hosts file and then in DNS. Any thread may call it.
 *
 * <p>The system's lookup serves only for names that neither knows. Through the JVM it remembers an
 * answer for 30 s, by a setting that belongs to the program that the client runs in. And it cannot
 * be ended, so that one which hangs holds up the JVM's exit for 300 ms.
 */
class Resolver {
  private final NameServers servers = new NameServers();

  /**
   * Returns at least one address, as text.
   *
   * @param failed see {@link NameServers#lookUp}
   */
  List<String> resolve(String host, List<String> failed) throws IOException {
    if (isLiteral(host)) {
      return List.of(host);
    }
    // To the JVM, that property means this file and nothing else.
    String onlyFile = System.getProperty("jdk.net.hosts.file");
    List<String> found = inHostsFile(onlyFile == null ? "/etc/hosts" : onlyFile, host);
    if (found.isEmpty() && onlyFile != null) {
      throw new UnknownHostException(host);
    } else if (found.isEmpty()) {
      String settings = System.getProperty("fleetwarm.resolv.conf", "/etc/resolv.conf");
      found = servers.lookUp(host, linesWith(null, settings), failed);
    }
    return found.isEmpty() ? Sockets.current().lookUp(host) : found;
  }

  /** Ends the lookups that wait for a name server. */
  final void close() {
    servers.close();
  }

  /** Whether it is an address already, so that reading it needs no lookup. */
  static boolean isLiteral(String host) {
    boolean digitsAndDots = true;
    for (int i = 0; i < host.length(); i++) {
      digitsAndDots &= host.charAt(i) == '.' || Character.isDigit(host.charAt(i));
    }
    return digitsAndDots || host.indexOf(':') >= 0;
  }

  /** IPv4 addresses come first, as they do from the JVM. */
  private static List<String> inHostsFile(String file, String host) throws IOException {
    List<String> found = new ArrayList<>();
    int ipv4 = 0;
    for (List<String> line : linesWith(host, file)) {
      for (String name : line.subList(1, line.size())) {
        if (name.equalsIgnoreCase(host) && isLiteral(line.get(0))) {
          int place = line.get(0).indexOf(':') < 0 ? ipv4++ : found.size();
          found.add(place, line.get(0));
        }
      }
    }
    return found;
  }

  /**
   * The words of each line that has this word before a comment, or with null any word. Only a
   * readable file has lines. A hosts file can be larger than the heap has room for.
   */
  private static List<List<String>> linesWith(@Nullable String word, String path)
      throws IOException {
    List<List<String>> all = new ArrayList<>();
    File file = new File(path);
    if (!file.isFile() || !file.canRead()) {
      return all;
    }
    try (var in =
        new BufferedReader(new InputStreamReader(new FileInputStream(file), ISO_8859_1))) {
      for (String line = in.readLine(); line != null; line = in.readLine()) {
        int comment = line.indexOf('#');
        List<String> words = new ArrayList<>();
        boolean matches = false;
        for (var rest = new StringTokenizer(comment < 0 ? line : line.substring(0, comment));
            rest.hasMoreTokens(); ) {
          String next = rest.nextToken();
          words.add(next);
          matches |= word == null || next.equalsIgnoreCase(word);
        }
        if (matches) {
          all.add(words);
        }
      }
    }
    return all;
  }
}
