package fleetwarm.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Waits until any node answers at all, so that an instance can put off what is costly while the
 * cache is away. It needs no key, and a false answer can only start that work too early. It uses as
 * few classes as it can: each one takes a cold JVM about a millisecond. Any thread may call it.
 */
public final class SignOfLife implements Runnable {
  /** A second node is asked after this, and at once when a node fails. */
  private static final int STAGGER_MS = 30;

  /** The others follow sooner, so that a near one answers before a far one that was asked first. */
  private static final int LATER_STAGGER_MS = 8;

  private static final int ANSWER_MS = 3_000;
  private static final int FULL_HEAP_MS = 500;

  /** In an outage, all nodes together are asked as often as this many would be. */
  private static final int PROBE_WIDTH = 2;

  private static final String STATUS_LINE = "HTTP/1.1 ";

  private final List<Address> addresses;
  private final PrintStream log;
  private final String request;
  private final int first;
  private final List<Socket> open = new ArrayList<>();
  private final List<String> problems = new ArrayList<>();
  private final Resolver resolver = new Resolver();
  private int asked;
  private @Nullable Address answered;
  private boolean over;

  /** {@code log} gets a line once every node has failed, and another if one answers after that. */
  public SignOfLife(List<Address> addresses, PrintStream log) {
    this(addresses, log, "GET /live HTTP/1.1");
  }

  private SignOfLife(List<Address> addresses, PrintStream log, String request) {
    this.request = request;
    this.addresses = addresses;
    this.log = log;
    first = Chance.RANDOM.nextInt(addresses.size());
  }

  /** Called once. Returns true when a node has answered, and false after {@link #close}. */
  public boolean await() throws InterruptedException {
    try {
      if (!awaitAnswerOrFailures()) {
        log.println("fleetwarm: " + inWords(problem()));
        if (awaitAnswer()) {
          log.println("fleetwarm: the cache is back");
        }
      }
      return awaitAnswer();
    } finally {
      close();
    }
  }

  /**
   * The node that answered first, or null. Of five, one that is 60 ms or more nearer than the
   * others wins, also behind a proxy; among equals it is one at random.
   */
  public synchronized @Nullable Address first() {
    return answered;
  }

  /** Posts nothing but a path to the node that answered first, if one has. It tries once. */
  public void post(String path) {
    Address node = first();
    if (node != null) {
      SignOfLife once =
          new SignOfLife(List.of(node), log, "POST " + path + " HTTP/1.1\r\nContent-Length: 0");
      once.ask(node, new Route(once.resolver, node.host()), /* hurries= */ false);
      once.close();
    }
  }

  /** Why each node that has failed did so at first, in words for the user. */
  public synchronized String problem() {
    return problems.isEmpty() ? "no node has answered" : String.join("; ", problems);
  }

  /** What an instance says when it reaches no node. */
  public static String inWords(String problem) {
    return "the cache is away, so code is compiled here for now: "
        + problem
        + ". Check its addresses and the key with 'fleetwarm status'.";
  }

  /** Stops asking. */
  public synchronized void close() {
    over = true;
    for (Socket socket : open) {
      socket.close();
    }
    resolver.close();
    notifyAll();
  }

  /** Returns false if every node has failed, or has had its time. */
  private synchronized boolean awaitAnswerOrFailures() {
    for (int i = 0; i < addresses.size() && !over; i++) {
      startProbe();
      Threads.await(this, i == 0 ? STAGGER_MS : LATER_STAGGER_MS);
    }
    // A lookup can hang for longer.
    long endNs = Clock.after(2 * ANSWER_MS);
    while (!over && problems.size() < addresses.size() && Clock.msUntil(endNs) > 0) {
      Threads.await(this, Clock.msUntil(endNs) + 1L);
    }
    return over;
  }

  private void startProbe() {
    while (!over) {
      try {
        Threads.start("probe", this);
        return;
      } catch (OutOfMemoryError noThread) {
        pause(ANSWER_MS);
      }
    }
  }

  private synchronized boolean awaitAnswer() {
    while (!over) {
      Threads.await(this, 0);
    }
    return answered != null;
  }

  /** Each of its threads asks one node until it is over. */
  @Override
  public void run() {
    int place = nextPlace();
    do {
      try {
        keepAsking(addresses.get(place));
      } catch (OutOfMemoryError e) {
        // It begins anew after a pause.
      }
    } while (pause(FULL_HEAP_MS));
  }

  private synchronized int nextPlace() {
    return (first + asked++) % addresses.size();
  }

  private synchronized void noteProblem(String problem) {
    if (problems.size() < addresses.size()) {
      problems.add(problem);
      notifyAll();
    }
  }

  private void keepAsking(Address address) {
    Route route = new Route(resolver, address.host());
    String problem = ask(address, route, /* hurries= */ true);
    if (problem != null) {
      noteProblem(address + ": " + problem);
      Backoff backoff = new Backoff();
      int share = Math.max(1, addresses.size() / PROBE_WIDTH);
      while (pause(share * backoff.nextMs())) {
        ask(address, route, /* hurries= */ false);
      }
    }
  }

  /** Returns false if it is over. */
  private synchronized boolean pause(int ms) {
    long endNs = Clock.after(ms);
    for (int leftMs = ms; leftMs > 0 && !over; leftMs = Clock.msUntil(endNs)) {
      Threads.await(this, leftMs);
    }
    return !over;
  }

  /**
   * Tries each address of a name. Returns what went wrong first, or null if one has answered.
   *
   * @param hurries whether the later ones are also asked while the first is silent
   */
  private @Nullable String ask(Address address, Route route, boolean hurries) {
    List<String> tried = new ArrayList<>();
    String firstProblem = null;
    try {
      for (String literal = route.next(tried); literal != null; literal = route.next(tried)) {
        if (hurries && tried.isEmpty() && route.known().size() > 1) {
          new NextHost(address, route.known(), 1).start();
        }
        String problem = ask(address, literal);
        if (problem == null) {
          return null;
        }
        firstProblem = firstProblem == null ? problem : firstProblem;
        route.failed(literal);
        tried.add(literal);
      }
      return firstProblem;
    } catch (IOException e) {
      return firstProblem == null ? Route.describe(e) : firstProblem;
    }
  }

  private @Nullable String ask(Address address, String literal) {
    Socket socket = null;
    try {
      socket = own(Sockets.current().tcp());
      socket.connect(literal, address.port(), ANSWER_MS);
      socket.write((request + "\r\nHost: " + address + "\r\n\r\n").getBytes(ISO_8859_1));
      String status = readStatus(socket);
      // A proxy in front of a dead node says 5xx. One that passes only the cache's path says 4xx.
      if (status.charAt(0) == '5') {
        return "it answers with HTTP status " + status;
      }
      markAlive(address);
      return null;
    } catch (IOException e) {
      return Route.describe(e);
    } finally {
      disown(socket);
    }
  }

  /** Asks one more address of a name, unless an earlier one answers soon. */
  private final class NextHost implements Runnable {
    private final Address address;
    private final List<String> literals;
    private final int place;

    NextHost(Address address, List<String> literals, int place) {
      this.address = address;
      this.literals = literals;
      this.place = place;
    }

    void start() {
      try {
        Threads.start("probe", this);
      } catch (OutOfMemoryError noThread) {
        // It is asked in its turn.
      }
    }

    @Override
    public void run() {
      try {
        if (pause(STAGGER_MS)) {
          if (place + 1 < literals.size()) {
            new NextHost(address, literals, place + 1).start();
          }
          ask(address, literals.get(place));
        }
      } catch (OutOfMemoryError e) {
        // It is asked in its turn.
      }
    }
  }

  private static String readStatus(Socket socket) throws IOException {
    byte[] start = new byte[STATUS_LINE.length() + 3];
    long deadlineNs = Clock.after(ANSWER_MS);
    for (int filled = 0; filled < start.length; ) {
      int waitMs = Math.max(1, Clock.msUntil(deadlineNs));
      int count = socket.read(start, filled, start.length - filled, waitMs);
      if (count < 0) {
        throw new IOException("the node closed the connection");
      }
      filled += count;
    }
    String line = new String(start, ISO_8859_1);
    if (!line.startsWith(STATUS_LINE)) {
      throw new IOException("the answer is not HTTP/1.1");
    }
    return line.substring(STATUS_LINE.length());
  }

  private synchronized void markAlive(Address address) {
    answered = over ? answered : address;
    close();
  }

  private synchronized Socket own(Socket socket) {
    open.add(socket);
    if (over) {
      socket.close();
    }
    return socket;
  }

  private synchronized void disown(@Nullable Socket socket) {
    if (socket != null) {
      socket.close();
      open.remove(socket);
    }
  }
}
