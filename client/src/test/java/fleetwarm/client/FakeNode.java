package fleetwarm.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import fleetwarm.codec.ByteWriter;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.BuildNotes;
import fleetwarm.protocol.Chunk;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Heartbeat;
import fleetwarm.protocol.Incoming;
import fleetwarm.protocol.Label;
import fleetwarm.protocol.Member;
import fleetwarm.protocol.NodeStatus;
import fleetwarm.protocol.PartChunk;
import fleetwarm.protocol.Receipt;
import fleetwarm.protocol.Request;
import fleetwarm.protocol.Roster;
import fleetwarm.protocol.SealException;
import fleetwarm.protocol.SealedSegment;
import fleetwarm.protocol.Sealer;
import fleetwarm.protocol.SegmentWriter;
import fleetwarm.protocol.Sender;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A node on loopback that keeps one build in memory, and misbehaves on request. */
final class FakeNode implements AutoCloseable {
  enum Fault {
    NONE,
    HANGS_UP,
    NOT_READY,
    FULL,
    SILENT,
    NEVER_READS,
    TRICKLES,
    STALLS_MID_ANSWER,
    DIES_MID_ANSWER,
    NOT_HTTP,
    ENDLESS_HEAD,
    RANDOM_BODY,
    FLIPS_A_BIT
  }

  final List<Request> requests = new CopyOnWriteArrayList<>();
  final AtomicInteger connections = new AtomicInteger();
  final AtomicInteger sentBytes = new AtomicInteger();

  /** For each connection that has ended, whether it did so in order. */
  final List<Boolean> orderlyEnds = new CopyOnWriteArrayList<>();

  volatile Fault fault = Fault.NONE;

  /** Whether its answers ask for a second's rest. */
  volatile boolean namesDelay;

  volatile long epoch;

  /** The members, or none if their names lead nowhere. */
  volatile List<Address> peers = List.of();

  volatile Consumer<Request> onRequest = request -> {};

  /** What a status shows, whatever the feed has. */
  volatile List<NodeStatus.Build> builds = List.of();

  /** A longer request is cut off after a while, as on a slow link. */
  volatile int longestBody = Integer.MAX_VALUE;

  /** Before each answer. */
  volatile int delayMs;

  /** After each 4 KiB of an answer. */
  volatile int throttleMs;

  /** So much of an answer is not throttled. */
  volatile int firstBytes;

  /** An answer stops for good after so many bytes, rounded up to 4 KiB. */
  volatile int stallsAfter = Integer.MAX_VALUE;

  /** If positive, a long poll gets so many heartbeats, and then silence. */
  volatile int heartbeats;

  private final Sealer sealer;
  private final Member member;
  private final ServerSocket server;
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final List<Entry> entries = new ArrayList<>();
  private final Map<Hash, byte[]> chunks = new HashMap<>();
  private final SegmentWriter writer;
  private final List<SealedSegment> segments = new ArrayList<>();

  /** It serves this build to whoever asks, for whichever build. */
  FakeNode(FleetKey key, Hash build, Member member) throws IOException {
    this.sealer = new Sealer(key);
    this.member = member;
    writer = new SegmentWriter(build);
    server = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
    Threads.start("fake-node", this::accept);
  }

  Address address() {
    return new Address("127.0.0.1", server.getLocalPort());
  }

  private Sender sender() {
    List<String> names = new ArrayList<>();
    for (int i = 0; i < member.clusterSize(); i++) {
      names.add(
          peers.isEmpty()
              ? "127.0.0." + (i + 2) + ":" + server.getLocalPort()
              : peers.get(i).toString());
    }
    return new Sender(
        member.cluster(),
        Roster.ofFounders(names),
        names.get(member.index()),
        fault != Fault.NOT_READY);
  }

  /** Stores an entry, in a segment of its own unless it is to be left out of the pack. */
  synchronized void store(Entry entry, List<Chunk> itsChunks, boolean inPack) {
    itsChunks.forEach(chunk -> chunks.put(chunk.hash(), chunk.bytes()));
    entries.add(entry);
    if (inPack) {
      writer.add(entry, chunks::get);
      writer.flush().forEach(segment -> segments.add(new SealedSegment(sealer, segment)));
    }
    notifyAll();
  }

  <T extends Request> List<T> requests(Class<T> kind) {
    return requests.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  /** Adds an entry to the pack only, and ends the segment with it if {@code last}. */
  synchronized void append(String routine, byte[] code, List<byte[]> claims, boolean last) {
    Chunk codeChunk = Chunk.of(code);
    Chunk part = Chunk.of(PartChunk.encode(claims));
    Label label = new Label(Fixture.BUILD, routine, "", 1, 99);
    writer.add(
        Entry.of(label, codeChunk.hash(), List.of(part.hash())),
        hash -> hash.equals(part.hash()) ? part.bytes() : code);
    if (last) {
      writer.flush().forEach(segment -> segments.add(new SealedSegment(sealer, segment)));
    }
  }

  synchronized long packBytes() {
    return segments.stream().mapToLong(SealedSegment::bytes).sum();
  }

  synchronized boolean holds(String routine) {
    return entries.stream().anyMatch(entry -> entry.label().routine().equals(routine));
  }

  void dropConnections() {
    sockets.forEach(FakeNode::reset);
  }

  @Override
  public void close() throws IOException {
    server.close();
    dropConnections();
  }

  private static void reset(Socket socket) {
    try (socket) {
      socket.setSoLinger(true, 0);
    } catch (IOException alreadyClosed) {
      // Closed is all that was wanted.
    }
  }

  private void accept() {
    try {
      while (true) {
        Socket socket = server.accept();
        sockets.add(socket);
        connections.incrementAndGet();
        if (fault != Fault.NEVER_READS) {
          Threads.start("fake-node", () -> serve(socket));
        }
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private void serve(Socket socket) {
    try (socket) {
      socket.setTcpNoDelay(true);
      InputStream in = new BufferedInputStream(socket.getInputStream());
      while (true) {
        send(respond(readBody(in), socket.getOutputStream()), socket.getOutputStream());
      }
    } catch (IOException | InterruptedException gone) {
      // The client hung up, or the fault says to.
      orderlyEnds.add(gone instanceof EOFException);
    }
  }

  private static byte[] readBody(InputStream in) throws IOException {
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      int next = in.read();
      if (next < 0) {
        throw new EOFException();
      }
      head.append((char) next);
    }
    return in.readNBytes(Integer.parseInt(head.substring(head.lastIndexOf(" ")).strip()));
  }

  private byte[] respond(byte[] body, OutputStream early) throws InterruptedException, IOException {
    if (body.length > longestBody) {
      Thread.sleep(3_000);
      throw new EOFException();
    }
    Incoming incoming;
    try {
      incoming = new Incoming(sealer, body).answeredBy(this::sender);
    } catch (SealException e) {
      return response(401, new byte[0]);
    }
    requests.add(incoming.request());
    onRequest.accept(incoming.request());
    if (heartbeats > 0 && Heartbeat.mostFor(incoming.request()) > 0) {
      for (int i = 0; i < heartbeats; i++) {
        Thread.sleep(Heartbeat.INTERVAL_MS);
        early.write(Heartbeat.RESPONSE.getBytes(StandardCharsets.UTF_8));
      }
      Thread.sleep(Heartbeat.LONGEST_WAIT_MS);
    }
    ByteWriter out = new ByteWriter();
    if (fault != Fault.NOT_READY && incoming.request() instanceof Request.Follow follow) {
      incoming.answer(new byte[] {1}, 1, 1, segmentsAfter(follow)).forEach(out::raw);
    } else {
      out.raw(incoming.answer(answer(incoming.request())));
    }
    return response(200, out.toByteArray());
  }

  private synchronized List<SealedSegment> segmentsAfter(Request.Follow follow)
      throws InterruptedException {
    if (follow.cursor().looksBack()) {
      return List.of(); // Or a side poll would bring the whole pack again.
    }
    long chain = follow.cursor().chain();
    int next = segments.stream().map(SealedSegment::chain).toList().indexOf(chain) + 1;
    long deadlineNs = Clock.after(Math.min(follow.waitMs(), Heartbeat.INTERVAL_MS));
    while (next == segments.size() && Clock.msUntil(deadlineNs) > 0) {
      wait(10);
    }
    return List.copyOf(segments.subList(next, segments.size()));
  }

  private synchronized Answer answer(Request request) {
    if (fault == Fault.NOT_READY) {
      return new Answer.Refused(Answer.Reason.NOT_READY, "catching up");
    } else if (fault == Fault.FULL) {
      return new Answer.Refused(Answer.Reason.FULL, "the disk is full");
    } else if (request instanceof Request.Publish publish) {
      if (publish.epoch() != epoch) {
        return new Answer.Published(receipt(), List.of());
      }
      List<Hash> sent = publish.chunks().stream().map(Chunk::hash).toList();
      List<Hash> missing =
          named(publish.entries())
              .filter(hash -> !chunks.containsKey(hash) && !sent.contains(hash))
              .toList();
      if (missing.isEmpty()) {
        publish.entries().forEach(entry -> store(entry, publish.chunks(), true));
      }
      return new Answer.Published(receipt(), missing);
    } else if (request instanceof Request.FetchRoutine fetch) {
      return found(entries.stream().filter(e -> e.label().routine().equals(fetch.routine())));
    } else if (request instanceof Request.FetchName fetch) {
      return found(entries.stream().filter(entry -> entry.name().equals(fetch.name())));
    } else if (request instanceof Request.Status) {
      return new NodeStatus(member, true, true, "ready", 0, 0, List.of(), builds, 0);
    } else if (request instanceof Request.Retire retire) {
      epoch += retire.step() == Request.Retire.Step.VOTE && retire.epoch() == epoch ? 1 : 0;
      var build = new NodeStatus.Build(retire.fingerprint(), epoch, 0, 0, 0, 0, BuildNotes.NONE);
      return new Answer.Retiring(receipt(), 1, build);
    }
    return new Answer.Acknowledged(member, epoch);
  }

  private Receipt receipt() {
    return new Receipt(member, epoch, List.of(), true);
  }

  private Answer found(Stream<Entry> matches) {
    List<Entry> found = matches.toList();
    return new Answer.Found(found, named(found).map(chunks::get).map(Chunk::of).toList(), false);
  }

  private static Stream<Hash> named(List<Entry> entries) {
    return entries.stream()
        .flatMap(entry -> Stream.concat(Stream.of(entry.code()), entry.parts().stream()))
        .distinct();
  }

  private void send(byte[] response, OutputStream out) throws IOException, InterruptedException {
    switch (fault) {
      case HANGS_UP -> throw new EOFException();
      case SILENT -> {}
      case TRICKLES -> {
        for (byte next : response) {
          out.write(next);
          Thread.sleep(50);
        }
      }
      case STALLS_MID_ANSWER -> out.write(response, 0, response.length * 2 / 3);
      case DIES_MID_ANSWER -> {
        out.write(response, 0, response.length * 2 / 3);
        throw new EOFException();
      }
      case NOT_HTTP -> out.write("-ERR unknown command\r\n".getBytes(ISO_8859_1));
      case ENDLESS_HEAD -> {
        while (true) {
          out.write("HTTP/1.1 200 OK\r\n".getBytes(ISO_8859_1));
        }
      }
      case RANDOM_BODY -> {
        byte[] noise = new byte[1_000];
        new Random(1).nextBytes(noise);
        out.write(response(200, noise));
      }
      case FLIPS_A_BIT -> {
        response[response.length - 1] ^= 1;
        response[response.length - 17] ^= 1; // A segment's digest covers its content, not its tag.
        out.write(response);
      }
      default -> {
        Thread.sleep(delayMs);
        for (int at = 0; at < Math.min(response.length, stallsAfter); at += 4_096) {
          int count = Math.min(4_096, response.length - at);
          out.write(response, at, count);
          sentBytes.addAndGet(count);
          Thread.sleep(at + count < firstBytes ? 0 : throttleMs);
        }
      }
    }
  }

  private byte[] response(int status, byte[] body) {
    String head =
        "HTTP/1.1 "
            + status
            + (namesDelay ? " X\r\nretry-after: 1" : " X")
            + "\r\ncontent-length: "
            + body.length
            + "\r\n\r\n";
    return new ByteWriter().raw(head.getBytes(ISO_8859_1)).raw(body).toByteArray();
  }
}
