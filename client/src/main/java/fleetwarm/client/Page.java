package fleetwarm.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.codec.MalformedException;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The text of one HTTP page, line by line. It comes through the client's {@link Sockets}, so an
 * agent can read it without starting the network's classes of its service, and keeps none of it.
 */
public final class Page implements Closeable {
  private static final String SCHEME = "http://";
  private static final int DEFAULT_PORT = 80;
  private static final int MOST_REDIRECTS = 5;
  private static final int MOST_LINE_BYTES = 64 << 10;
  private static final long TO_THE_END = -1;

  /** A close resets the connection, which a server would log if it had not closed it first. */
  private static final int CLOSING_MS = 100;

  private final Socket socket;
  private final DeadlineInput timed;
  private final InputStream wire;
  private final ByteArrayOutputStream line = new ByteArrayOutputStream();
  private InputStream in;
  private long bytesLeft = TO_THE_END;
  private String location = "";

  private Page(Socket socket, long deadlineNs) {
    this.socket = socket;
    timed = new DeadlineInput(socket);
    timed.setDeadline(deadlineNs);
    wire = new BufferedInputStream(timed);
    in = wire;
  }

  /** Follows redirects. The deadline is for all of the page. */
  public static Page open(String url, long deadlineNs) throws IOException {
    String next = url;
    for (int redirects = 0; redirects <= MOST_REDIRECTS; redirects++) {
      String host = hostOf(next);
      String target = next.substring(SCHEME.length() + host.length());
      Page page = new Page(connect(host, deadlineNs), deadlineNs);
      boolean isThere = false;
      try {
        isThere = page.ask(host, target.startsWith("/") ? target : "/" + target);
      } finally {
        if (!isThere) {
          page.close();
        }
      }
      if (isThere) {
        return page;
      }
      next = page.location.startsWith("/") ? SCHEME + host + page.location : page.location;
    }
    throw new IOException("the page redirects too often");
  }

  /** The host of a URL that can be read, with its port if it names one. */
  public static String hostOf(String url) throws IOException {
    if (!url.startsWith(SCHEME)) {
      throw new IOException("only a URL that starts with " + SCHEME + " can be read");
    }
    int end = url.length();
    for (int at = end - 1; at >= SCHEME.length(); at--) {
      if (url.charAt(at) <= ' ') {
        throw new IOException("the URL has a blank or a control character");
      }
      end = url.charAt(at) == '/' || url.charAt(at) == '?' ? at : end;
    }
    String host = url.substring(SCHEME.length(), end);
    var unused = addressOf(host);
    return host;
  }

  private static Address addressOf(String host) throws IOException {
    boolean hasPort = host.lastIndexOf(':') > host.lastIndexOf(']');
    String named = host.substring(host.indexOf('@') + 1);
    try {
      return Address.parseOne(hasPort ? named : named + ":" + DEFAULT_PORT);
    } catch (IllegalArgumentException e) {
      throw new IOException("the URL lacks a host, or has a port that is not from 1 to 65535", e);
    }
  }

  private static Socket connect(String host, long deadlineNs) throws IOException {
    Address address = addressOf(host);
    IOException failure = new IOException("its host has no address");
    for (String literal : new Resolver().resolve(address.host(), List.of())) {
      Socket socket = Sockets.current().tcp();
      try {
        socket.connect(literal, address.port(), Math.max(1, Clock.msUntil(deadlineNs)));
        return socket;
      } catch (IOException e) {
        socket.close();
        failure = e;
      }
    }
    throw failure;
  }

  /** Reads the head. Returns false if that names another {@link #location}. */
  private boolean ask(String host, String target) throws IOException {
    String head =
        ("GET " + target + " HTTP/1.1\r\nHost: " + host.substring(host.indexOf('@') + 1))
            + "\r\nAccept: text/plain\r\nConnection: close\r\n\r\n";
    socket.write(head.getBytes(UTF_8));
    String first = headLine();
    String status = first.startsWith("HTTP/") ? first.substring(first.indexOf(' ') + 1) : "";
    String length = "";
    boolean isChunked = false;
    for (String header = headLine(); !header.isEmpty(); header = headLine()) {
      String name = header.substring(0, header.indexOf(':') + 1);
      String value = header.substring(name.length()).strip();
      isChunked |= name.equalsIgnoreCase("transfer-encoding:");
      length = name.equalsIgnoreCase("content-length:") ? value : length;
      location = name.equalsIgnoreCase("location:") ? value : location;
    }
    if (status.startsWith("3") && !location.isEmpty()) {
      return false;
    } else if (!status.startsWith("2")) {
      throw new IOException("the page's answer begins with '" + first + "'");
    } else if (isChunked) {
      in = new BufferedInputStream(new ChunkedInput(wire));
    } else if (!length.isEmpty()) {
      bytesLeft = lengthIn(length);
    }
    return true;
  }

  private static long lengthIn(String text) throws IOException {
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException e) {
      throw new IOException("the page's length is no number", e);
    }
  }

  private String headLine() throws IOException {
    String next = nextLine();
    if (next == null) {
      throw new EOFException("the connection ended in the middle of an answer");
    }
    return next;
  }

  /** Without the blanks at its ends, or null after the last one. */
  public @Nullable String nextLine() throws IOException {
    line.reset();
    int next = nextByte();
    for (; next >= 0 && next != '\n'; next = nextByte()) {
      if (line.size() == MOST_LINE_BYTES) {
        throw new IOException("the page has a line of over 64 KiB");
      }
      line.write(next);
    }
    return next < 0 && line.size() == 0 ? null : line.toString(UTF_8).strip();
  }

  private int nextByte() throws IOException {
    try {
      int next = bytesLeft == 0 ? -1 : in.read();
      if (bytesLeft > 0 && next < 0) {
        throw new EOFException("the connection ended in the middle of an answer");
      }
      bytesLeft -= bytesLeft > 0 ? 1 : 0;
      return next;
    } catch (MalformedException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  @Override
  public void close() {
    try {
      timed.setDeadline(Clock.after(CLOSING_MS));
      var unused = wire.read();
    } catch (IOException keptOpen) {
      // It gets the reset.
    } finally {
      socket.close();
    }
  }
}
