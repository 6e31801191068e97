package fleetwarm.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import fleetwarm.client.Address;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Outgoing;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Sealer;
import fleetwarm.protocol.Segment;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** Talks to a test's node on a bare socket, with no retries to hide what it says. */
public final class Wire {
  private Wire() {}

  public static Socket connect(Address node) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), node.port());
    socket.setSoTimeout(30_000);
    return socket;
  }

  /** Sends these characters as bytes, and returns all that comes back until the node hangs up. */
  public static String send(Address node, String request) throws IOException {
    try (Socket socket = connect(node)) {
      socket.getOutputStream().write(request.getBytes(ISO_8859_1));
      return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }
  }

  public static String get(Address node, String path) throws IOException {
    return send(node, "GET " + path + " HTTP/1.1\r\nConnection: close\r\n\r\n");
  }

  public static String post(Address node, String path, byte[] body) throws IOException {
    return send(node, head(path, body.length) + new String(body, ISO_8859_1));
  }

  public static String head(String path, long length) {
    return "POST "
        + path
        + " HTTP/1.1\r\nConnection: close\r\nContent-Length: "
        + length
        + "\r\n\r\n";
  }

  public static Answer ask(Address node, FleetKey key, Request request) throws IOException {
    return ask(node, key, request, segment -> {});
  }

  public static Answer ask(Address node, FleetKey key, Request request, Consumer<Segment> segments)
      throws IOException {
    Outgoing outgoing = new Outgoing(new Sealer(key), 0, request);
    return open(outgoing, post(node, Request.PATH, outgoing.body()), segments);
  }

  /** The answer in the whole response to that request. */
  public static Answer open(Outgoing outgoing, String response, Consumer<Segment> segments)
      throws IOException {
    if (!response.startsWith("HTTP/1.1 200")) {
      throw new IOException("the node said '" + response + "'");
    }
    byte[] body = response.substring(response.indexOf("\r\n\r\n") + 4).getBytes(ISO_8859_1);
    ByteBuffer frames = ByteBuffer.wrap(body);
    Answer answer = outgoing.openAnswer(next(frames));
    if (answer instanceof Answer.Segments head) {
      head.nonces().forEach(nonce -> segments.accept(outgoing.openSegment(nonce, next(frames))));
    }
    return answer;
  }

  private static byte[] next(ByteBuffer frames) {
    byte[] frame = new byte[frames.getInt(frames.position())];
    frames.get(frame);
    return frame;
  }
}
