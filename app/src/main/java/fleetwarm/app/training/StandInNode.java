package fleetwarm.app.training;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import fleetwarm.codec.ByteWriter;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Incoming;
import fleetwarm.protocol.Member;
import fleetwarm.protocol.Receipt;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Roster;
import fleetwarm.protocol.SealedSegment;
import fleetwarm.protocol.Sealer;
import fleetwarm.protocol.Segment;
import fleetwarm.protocol.SegmentWriter;
import fleetwarm.protocol.Sender;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Just enough of a node for a client to publish and to boot. A real one would fill the archive with
 * Netty and RocksDB.
 */
final class StandInNode {
  private static final Member MEMBER = new Member(1, 1, 0);

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final Sealer sealer;
  private final List<Entry> entries = new ArrayList<>();
  private final Map<Hash, byte[]> chunks = new HashMap<>();

  StandInNode(FleetKey key) throws IOException {
    sealer = new Sealer(key);
  }

  /** Returns its port. */
  int start() {
    new Thread(this::acceptAndServe).start();
    return listener.getLocalPort();
  }

  synchronized boolean hasEntries() {
    return !entries.isEmpty();
  }

  private void acceptAndServe() {
    try (Socket socket = listener.accept()) {
      start(); // Another thread takes the next connection.
      InputStream in = new BufferedInputStream(socket.getInputStream());
      while (true) {
        byte[] body = answer(new Incoming(sealer, readBody(in)).answeredBy(this::sender));
        String head = "HTTP/1.1 200 OK\r\nContent-Length: " + body.length + "\r\n\r\n";
        socket.getOutputStream().write(head.getBytes(ISO_8859_1));
        socket.getOutputStream().write(body);
      }
    } catch (IOException | InterruptedException clientHungUp) {
      // This thread's one connection is over.
    }
  }

  private Sender sender() {
    String name = "127.0.0.1:" + listener.getLocalPort();
    return new Sender(MEMBER.cluster(), Roster.ofFounders(List.of(name)), name, true);
  }

  private static byte[] readBody(InputStream in) throws IOException {
    for (int lineEnds = 0; lineEnds < 2; ) {
      int next = in.read();
      if (next < 0) {
        throw new EOFException();
      }
      lineEnds = next == '\n' ? lineEnds + 1 : next == '\r' ? lineEnds : 0;
    }
    in.mark(Sealer.LENGTH_BYTES);
    int length = Sealer.frameLength(in.readNBytes(Sealer.LENGTH_BYTES));
    in.reset();
    return in.readNBytes(length);
  }

  private byte[] answer(Incoming incoming) throws InterruptedException {
    if (incoming.request() instanceof Request.Publish publish) {
      return incoming.answer(
          new Answer.Published(new Receipt(MEMBER, 0, List.of(1L), true), store(publish)));
    }
    if (!(incoming.request() instanceof Request.Follow follow)) {
      return incoming.answer(new Answer.Acknowledged(MEMBER, 0));
    }
    boolean boot = follow.cursor().position().length == 0;
    Thread.sleep(boot ? 0 : follow.waitMs());
    ByteWriter body = new ByteWriter();
    List<SealedSegment> segments = boot ? pack(follow.fingerprint()) : List.of();
    for (byte[] frame : incoming.answer(new byte[] {1}, 1, 1, segments)) {
      body.raw(frame);
    }
    return body.toByteArray();
  }

  /** Returns the chunks that it lacks, and keeps the entries only if there are none. */
  private synchronized List<Hash> store(Request.Publish publish) {
    for (Chunk chunk : publish.chunks()) {
      chunks.put(chunk.hash(), chunk.bytes());
    }
    Set<Hash> missing = new HashSet<>();
    for (Entry entry : publish.entries()) {
      missing.add(entry.code());
      missing.addAll(entry.parts());
    }
    missing.removeAll(chunks.keySet());
    if (missing.isEmpty()) {
      entries.addAll(publish.entries());
    }
    return List.copyOf(missing);
  }

  private synchronized List<SealedSegment> pack(Hash fingerprint) {
    SegmentWriter writer = new SegmentWriter(fingerprint);
    for (Entry entry : entries) {
      writer.add(entry, hash -> Objects.requireNonNull(chunks.get(hash)));
    }
    List<SealedSegment> sealed = new ArrayList<>();
    for (Segment segment : writer.flush()) {
      sealed.add(new SealedSegment(sealer, segment));
    }
    return sealed;
  }
}
