import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import fleetwarm.client.*;
import fleetwarm.codec.ByteReader;
import fleetwarm.protocol.*;
import java.io.*;
import java.net.*;
import java.nio.ByteBuffer;
import java.nio.file.*;
import java.security.MessageDigest;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.*;

/**
 * Clients on the public library and the documented wire format. They record all that they send and
 * get, and judge nothing. Usage: {@code Clients KEY_FILE RECORD}. Each input line is "COMMAND GROUP
 * ADDRESSES ARGUMENT...", and gets one line when it is done. Loads go on until "stop". A build
 * called SERVICE/CODE is used with the key in KEY_FILE.SERVICE.
 */
public final class Clients {
  record Saved(String build, Hash name) {}

  interface Job {
    void run() throws Exception;
  }

  /** A follower on the library, and when each entry came to it. */
  static final class Watcher implements Receiver {
    final String id = Long.toHexString(random().nextLong());
    final Map<String, Double> got = new ConcurrentHashMap<>();
    final CountDownLatch booted = new CountDownLatch(1);
    CacheClient client;
    boolean quiet;

    public void received(List<Received> entries) {
      double at = now();
      List<String> digests = entries.stream().map(Clients::digest).toList();
      digests.forEach(digest -> got.putIfAbsent(digest, at));
      if (!quiet) log("got", at, id, String.join(" ", digests));
    }

    public void booted() {
      log("booted", now(), id);
      booted.countDown();
    }
  }

  static final List<String> BUILDS = new ArrayList<>(List.of("blue", "green", "doomed"));
  static final int ROUTINES = 600;
  static final List<Saved> saved = Collections.synchronizedList(new ArrayList<>());
  static final List<Thread> threads = new ArrayList<>();
  static final Map<String, Watcher> watchers = new ConcurrentHashMap<>();
  static final Map<String, Hash> names = new ConcurrentHashMap<>();
  static final Map<String, Double> savedAt = new ConcurrentHashMap<>();
  static volatile boolean stopping;
  static FleetKey key, readerKey;
  static String keyFile;
  static final Map<String, FleetKey> keys = new ConcurrentHashMap<>();
  static final Map<FleetKey, FleetKey> readers = new ConcurrentHashMap<>();
  static final Map<FleetKey, Sealer> sealers = new ConcurrentHashMap<>();
  static PrintStream record;

  final String group;
  final List<Address> addresses;

  Clients(String group, String addresses) {
    this.group = group;
    this.addresses = Address.parseList(addresses);
  }

  public static void main(String[] args) throws Exception {
    key = FleetKey.read(Path.of(args[0]));
    readerKey = key.forReaders();
    keyFile = args[0];
    record = new PrintStream(new BufferedOutputStream(new FileOutputStream(args[1], true)));
    for (Scanner in = new Scanner(System.in); in.hasNextLine(); ) {
      String[] word = in.nextLine().split(" ");
      try {
        System.out.println(
            new Clients(word[1], word[2]).obey(word[0], Arrays.copyOfRange(word, 3, word.length)));
      } catch (Exception e) {
        System.out.println("error " + e.toString().replace('\n', ' '));
      }
    }
    System.exit(0);
  }

  Object obey(String command, String[] w) throws Exception {
    switch (command) {
      case "builds" -> BUILDS.addAll(List.of(w)); // More of them for "load" and "probe"
      case "retiring" -> repeat(() -> retireSoon(w[0]));
      case "straying" -> repeat(this::stray);
      case "load" -> load();
      case "probe" ->
          addresses.forEach(node -> probe(node)); // One fetcher and one poller at each node.
      case "surge" -> repeat(() -> surge(w[0]));
      case "publishing" -> repeat(() -> publishAWhile(w[0])); // BUILD
      case "fetching" -> repeat(() -> fetchAWhile(w[0]));
      case "following" -> repeat(() -> follow(w[0], "", 600_000));
      case "herd" -> herd(w[0], number(w[1]), number(w[2])); // BUILD COUNT MS
      case "crowd" -> crowd(w[0], number(w[1]), number(w[2]), number(w[3]), number(w[4]));
      case "publish" -> { // BUILD ROUTINE|* COUNT BYTES [MS [COHORT]]; answers with the saved
        // digests
        try (CacheClient client =
            CacheClient.startWithoutReceiving(
                config(w[0], w.length > 5 ? w[5] : "", keyOf(w[0])))) {
          return String.join(
              " ",
              publish(
                  client,
                  w[0],
                  number(w[2]),
                  w[1],
                  number(w[3]),
                  w.length > 4 ? number(w[4]) : 30_000));
        }
      }
      case "fill" -> { // BUILD COUNT BYTES [CLAIMS]; not recorded
        return fill(w[0], number(w[1]), number(w[2]), w.length > 3 ? number(w[3]) : 0);
      }
      case "wordy" -> { // BUILD ROUTINE PARTS: one entry with 1,000 claims of 2,000 bytes to a
        // part, nearly alike
        List<List<byte[]>> parts = new ArrayList<>();
        for (int i = 0; i < number(w[2]); i++) {
          parts.add(wordyPart());
        }
        try (CacheClient client = CacheClient.startWithoutReceiving(config(w[0], "", key))) {
          return client.publish(w[1], 1, bytes(random(), 100), parts).await(10_000);
        }
      }
      case "patchwork" -> { // BUILD PARTS
        return patchwork(hash(w[0]), number(w[1]));
      }
      case "poll-body" -> { // BUILD: in hex, a reader's long poll after the pack
        List<Segment> pack = new ArrayList<>();
        var head =
            (Answer.Segments)
                post(
                    addresses.get(0),
                    new Request.Follow(hash(w[0]), "", Cursor.START, 0),
                    5_000,
                    pack);
        var cursor = new Cursor(pack.get(pack.size() - 1).chain(), head.position());
        return HexFormat.of()
            .formatHex(
                new Outgoing(
                        new Sealer(readerKey),
                        0,
                        new Request.Follow(hash(w[0]), "", cursor, 20_000))
                    .body());
      }
      case "fetch-body" -> { // BUILD ROUTINE: in hex, a reader's fetch of 16 variants
        return HexFormat.of()
            .formatHex(
                new Outgoing(
                        new Sealer(readerKey),
                        0,
                        new Request.FetchRoutine(hash(w[0]), w[1], "", 16))
                    .body());
      }
      case "watch" ->
          watchers.put(w[0], watch(w[1], w.length > 2 ? w[2] : "", true)); // ID BUILD [COHORT]
      case "unwatch" -> watchers.remove(w[0]).client.close();
      case "booted" -> { // ID MS
        return watchers.get(w[0]).booted.await(number(w[1]), TimeUnit.MILLISECONDS);
      }
      case "counters" -> {
        return watchers.get(w[0]).client.counters();
      }
      case "count" -> {
        return watchers.get(w[0]).got.size();
      }
      case "delays" -> { // ID MS DIGEST...; ms from each save until it came, or "never"
        var got = watchers.get(w[0]).got;
        var wanted = List.of(w).subList(2, w.length);
        for (double end = now() + number(w[1]); now() < end && !got.keySet().containsAll(wanted); )
          Thread.sleep(20);
        return wanted.stream()
            .map(d -> got.containsKey(d) ? "" + Math.round(got.get(d) - savedAt.get(d)) : "never")
            .collect(joining(" "));
      }
      case "fetch" -> { // BUILD DIGEST|ROUTINE MS; through the library: outcome, ms and digests
        try (CacheAdmin admin = new CacheAdmin(addresses, key, Duration.ofMillis(number(w[2])))) {
          return fetch(admin, w[0], w[1], names.get(w[1]));
        }
      }
      case "ask" -> { // The same, in one request to the first address
        return ask(addresses.get(0), w[0], w[1], names.get(w[1]), number(w[2]));
      }
      case "report" -> { // BUILD ROUTINE TIMES: so many instances have installed the routine's best
        // variant
        var found =
            (Answer.Found)
                post(
                    addresses.get(0),
                    new Request.FetchRoutine(hash(w[0]), w[1], "", 1),
                    5_000,
                    null);
        var outcome = List.of(new Request.Outcome(found.entries().get(0).variant(), true));
        for (Address node : addresses)
          for (int i = 0; i < number(w[2]); i++)
            post(node, new Request.Report(hash(w[0]), "", outcome), 5_000, null);
      }
      case "retire" -> {
        return retire(w[0]);
      }
      case "fingerprint" -> {
        return hash(w[0]);
      }
      case "recount" -> recount();
      case "flush" -> record.flush();
      case "stop" -> {
        stopping = true;
        for (Thread thread : threads) thread.join();
        threads.clear();
        stopping = false;
      }
      default -> throw new IllegalArgumentException(command);
    }
    return "done";
  }

  void load() {
    for (String build : BUILDS) {
      repeat(() -> publishAWhile(build));
      repeat(
          () ->
              follow(build, random().nextBoolean() ? "" : "odd", random().nextInt(3_000, 15_000)));
      repeat(() -> follow(build, "", 600_000));
      repeat(() -> fetchAWhile(build));
    }
    repeat(() -> publishAWhile("blue"));
    repeat(() -> retireSoon("doomed"));
  }

  void retireSoon(String build) throws Exception {
    if (rest(random().nextInt(6_000, 20_000))) retire(build);
  }

  /** One request about any build, with a derived key of any service or of none, to any node. */
  void stray() throws Exception {
    if (!rest(random().nextInt(60))) return;
    String build = any(BUILDS), mine = any(BUILDS);
    boolean reader = service(mine).equals("-") || random().nextBoolean();
    FleetKey held = reader ? readerOf(mine) : keyOf(mine);
    Chunk code = Chunk.of(bytes(random(), 100));
    var entry = Entry.of(new Label(hash(build), zipf(), "", 1, 1), code.hash(), List.of());
    Request request =
        any(
            List.of(
                new Request.Status(),
                new Request.FetchRoutine(hash(build), zipf(), "", 4),
                new Request.Follow(hash(build), "", Cursor.START, 0),
                new Request.Publish(hash(build), 0, List.of(entry), List.of(code)),
                new Request.Retire(
                    Request.Retire.Step.values()[0], hash(build), 0, 0, 1, List.of())));
    boolean changes = request instanceof Request.Publish || request instanceof Request.Retire;
    if (changes && held == keyOf(build)) return; // The rest of the load does that, and records it.
    double began = now();
    Answer answer = post(held, any(addresses), request, 1_000, new ArrayList<>());
    Object outcome =
        answer instanceof NodeStatus status
            ? status.builds().stream().anyMatch(b -> b.fingerprint().equals(hash(build)))
                ? "served"
                : "refused"
            : answer instanceof Answer.Refused ? "refused" : answer == null ? "failed" : "served";
    log("stray", began, service(mine), reader, build, request.getClass().getSimpleName(), outcome);
  }

  void publishAWhile(String build) throws Exception {
    try (CacheClient client = CacheClient.startWithoutReceiving(config(build, "", keyOf(build)))) {
      for (double end = now() + 20_000; now() < end && rest(random().nextInt(300)); ) {
        publish(client, build, random().nextInt(1, 6), "zipf", 0, 30_000);
      }
    }
  }

  /** Uneven load: quiet for some seconds, then hundreds of entries at once. */
  void surge(String build) throws Exception {
    if (!rest(random().nextInt(3_000, 12_000))) return;
    try (CacheClient client = CacheClient.startWithoutReceiving(config(build, "", keyOf(build)))) {
      publish(client, build, random().nextInt(100, 400), "zipf", 0, 30_000);
    }
  }

  List<String> publish(
      CacheClient client, String build, int count, String routines, int size, int ms)
      throws Exception {
    Map<Publication, String> sent = new LinkedHashMap<>();
    for (int i = 0; i < count; i++) {
      String routine =
          routines.equals("zipf")
              ? zipf()
              : routines.equals("*") ? "u" + random().nextLong() : routines;
      byte[] code =
          bytes(
              random(),
              size > 0 ? size : 8 + random().nextInt(random().nextInt(100) == 0 ? 50_000 : 600));
      var parts = List.of(part(zipf().hashCode(), 12), part(random().nextLong(), 12));
      String digest = digest(routine, code, parts);
      double began = now();
      Publication publication = client.publish(routine, 1, code, parts);
      sent.put(publication, digest);
      names.put(digest, publication.entry().name());
      log("sent", began, group, build, routine, name(publication.entry().name()), digest);
    }
    List<String> digests = new ArrayList<>();
    double deadline = now() + ms;
    for (var one : sent.entrySet()) {
      if (one.getKey().await((long) Math.max(0, deadline - now())) == Publication.State.SAVED) {
        savedAt.put(one.getValue(), now());
        log("saved", now(), one.getValue(), one.getKey().epoch());
        saved.add(new Saved(build, one.getKey().entry().name()));
        digests.add(one.getValue());
      }
    }
    return digests;
  }

  int fill(String build, int count, int size, int claims) throws Exception {
    int done = 0;
    try (CacheClient client = CacheClient.startWithoutReceiving(config(build, "", keyOf(build)))) {
      for (int batch = Math.max(1, 8_000_000 / (size + 200 + 20 * claims)); done < count; ) {
        List<Publication> sent = new ArrayList<>();
        while (sent.size() < Math.min(batch, count - done)) {
          List<List<byte[]>> parts =
              claims == 0 ? List.of() : List.of(part(random().nextLong(), 2 * claims));
          sent.add(client.publish("f" + random().nextLong(), 1, bytes(random(), size), parts));
        }
        for (Publication one : sent) {
          if (one.await(30_000) != Publication.State.SAVED) return done;
          done++;
        }
      }
    }
    return done;
  }

  /**
   * BUILD PUBLISHERS ENTRIES BYTES PARTS: so many instances each queue entries that share their
   * parts.
   */
  void crowd(String build, int count, int entries, int size, int partCount) {
    var parts = IntStream.range(0, partCount).mapToObj(i -> part(i, 4)).toList();
    for (int i = 0; i < count; i++) {
      repeat(
          () -> {
            try (CacheClient client =
                CacheClient.startWithoutReceiving(config(build, "", keyOf(build)))) {
              Publication last = null;
              for (int j = 0; j < entries; j++) {
                byte[] code = bytes(random(), size);
                last =
                    client.publish(
                        "r" + j,
                        1,
                        new Publication.Content() {
                          public byte[] code() {
                            return code;
                          }

                          public List<List<byte[]>> parts() {
                            return parts;
                          }
                        },
                        System.nanoTime());
              }
              while (!stopping && last.await(100) == Publication.State.QUEUED) {}
              log("crowd", now(), client.counters().saved());
              while (rest(1_000)) {}
            }
          });
    }
  }

  /**
   * Stores wordy parts, each in an entry of its own, and then an entry that only names them all, as
   * a client of e0f0cbc does.
   */
  Object patchwork(Hash build, int count) {
    List<Hash> parts = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      Chunk part = Chunk.of(PartChunk.encode(wordyPart()));
      parts.add(part.hash());
      postEntry(build, "p" + i, List.of(part.hash()), part);
    }
    Answer answer = postEntry(build, "all", parts);
    return answer instanceof Answer.Published published && published.missing().isEmpty()
        ? "acknowledged"
        : ((Answer.Refused) answer).reason();
  }

  Answer postEntry(Hash build, String routine, List<Hash> parts, Chunk... carried) {
    Chunk code = Chunk.of(bytes(random(), 100));
    var entry = Entry.of(new Label(build, routine, "", 1, 1), code.hash(), parts);
    var chunks = Stream.concat(Stream.of(code), Stream.of(carried)).toList();
    return post(
        addresses.get(0), new Request.Publish(build, 0, List.of(entry), chunks), 30_000, null);
  }

  static List<byte[]> wordyPart() {
    return Stream.generate(
            () -> ByteBuffer.allocate(2_000).putLong(1_992, random().nextLong()).array())
        .limit(1_000)
        .toList();
  }

  void fetchAWhile(String build) throws Exception {
    try (CacheAdmin admin = new CacheAdmin(addresses, anyKey(build), Duration.ofSeconds(8));
        CacheAdmin operator = new CacheAdmin(addresses, key, Duration.ofSeconds(8))) {
      for (double end = now() + 20_000; now() < end && rest(random().nextInt(100)); ) {
        Saved one = random().nextInt(3) == 0 ? null : someSaved();
        if (one == null) fetch(admin, build, zipf(), null);
        else
          fetch(
              service(one.build).equals(service(build)) ? admin : operator,
              one.build,
              name(one.name),
              one.name);
      }
    }
  }

  /** Half are the last one saved, which is the hardest to get right. */
  static Saved someSaved() {
    int count = saved.size();
    return count == 0
        ? null
        : saved.get(random().nextBoolean() ? count - 1 : random().nextInt(count));
  }

  /** Fetches by name every entry that these clients have saved. */
  void recount() throws Exception {
    var rest = new ConcurrentLinkedQueue<>(saved);
    var workers = Executors.newFixedThreadPool(16);
    for (int i = 0; i < 16; i++) {
      workers.submit(
          () -> {
            try (CacheAdmin admin = new CacheAdmin(addresses, key, Duration.ofSeconds(8))) {
              for (Saved one;
                  (one = rest.poll()) != null
                      && !fetch(admin, one.build, name(one.name), one.name)
                          .startsWith("failed"); ) {}
            }
            return null;
          });
    }
    workers.shutdown();
    workers.awaitTermination(10, TimeUnit.MINUTES);
  }

  String fetch(CacheAdmin admin, String build, String what, Hash name) throws Exception {
    double began = now();
    Answer answer = null;
    try {
      answer = name == null ? admin.fetch(hash(build), what, "") : admin.fetch(hash(build), name);
    } catch (IOException e) {
    }
    return outcome("fetch", began, group, build, what, answer);
  }

  String ask(Address node, String build, String what, Hash name, int ms) {
    double began = now();
    Request request =
        name == null
            ? new Request.FetchRoutine(hash(build), what, "", 1_024)
            : new Request.FetchName(hash(build), name);
    return outcome(
        "ask", began, node.port(), build, what, post(keyOf(build), node, request, ms, null));
  }

  static String outcome(
      String kind, double began, Object where, String build, String what, Answer answer) {
    double ended = now();
    String outcome = answer instanceof Answer.Refused refused ? refused.reason().name() : "failed";
    StringJoiner got = new StringJoiner(" ");
    if (answer instanceof Answer.Found found) {
      outcome = found.truncated() ? "cut" : "whole";
      Map<Hash, byte[]> chunks = found.check(hash(build));
      for (Entry entry : found.entries()) {
        var parts = entry.parts().stream().map(part -> PartChunk.decode(chunks.get(part))).toList();
        got.add(digest(entry.label().routine(), chunks.get(entry.code()), parts));
      }
    }
    log(kind, began, ended, where, build, what, outcome, got);
    return outcome + " " + Math.round(ended - began) + " " + got;
  }

  /**
   * One request on the wire. Null if no answer came. The frames after the first go to `segments`.
   */
  static Answer post(Address node, Request request, int ms, List<Segment> segments) {
    return post(key, node, request, ms, segments);
  }

  static Answer post(FleetKey held, Address node, Request request, int ms, List<Segment> segments) {
    Outgoing outgoing = new Outgoing(sealers.computeIfAbsent(held, Sealer::new), 0, request);
    try {
      var http =
          (HttpURLConnection)
              URI.create("http://" + node + Request.PATH).toURL().openConnection(Proxy.NO_PROXY);
      http.setDoOutput(true);
      http.setConnectTimeout(ms);
      http.setReadTimeout(ms);
      http.setFixedLengthStreamingMode(outgoing.body().length);
      http.getOutputStream().write(outgoing.body());
      ByteBuffer body = ByteBuffer.wrap(http.getInputStream().readAllBytes());
      Answer answer = outgoing.openAnswer(frame(body));
      if (answer instanceof Answer.Segments head) {
        for (byte[] nonce : head.nonces()) segments.add(outgoing.openSegment(nonce, frame(body)));
      }
      return answer;
    } catch (IOException | java.nio.BufferUnderflowException e) {
      return null;
    }
  }

  static byte[] frame(ByteBuffer body) {
    byte[] frame = new byte[body.getInt(body.position())];
    body.get(frame);
    return frame;
  }

  /** A fetcher that stays at one node, and a poller that starts there and sometimes moves. */
  void probe(Address node) {
    repeat(
        () -> {
          Saved one = someSaved();
          if (rest(random().nextInt(200)) && one != null)
            ask(node, one.build, name(one.name), one.name, 12_000);
        });
    repeat(
        () -> {
          String id = Long.toHexString(random().nextLong()), build = any(BUILDS);
          SegmentReader reader = new SegmentReader(hash(build));
          byte[] position = {};
          Address at = node;
          for (double end = now() + 40_000; now() < end && rest(random().nextInt(400)); ) {
            List<Segment> segments = new ArrayList<>();
            double began = now();
            var follow =
                new Request.Follow(hash(build), "", new Cursor(reader.chain(), position), 0);
            if (post(keyOf(build), at, follow, 3_000, segments) instanceof Answer.Segments head) {
              String got =
                  segments.stream()
                      .flatMap(s -> reader.read(s).stream())
                      .filter(e -> !Note.isNote(e.routine()))
                      .map(Clients::digest)
                      .collect(joining(" "));
              boolean isWhole = head.position().length > 0 && !isPartial(head);
              log(
                  "poll",
                  began,
                  now(),
                  id,
                  at.port(),
                  build,
                  position.length > 0
                      ? "feed"
                      : isWhole ? "boot" : isPartial(head) ? "partial" : "part",
                  got);
              position = head.position();
              if (random().nextInt(20) > 0) continue;
            }
            at = addresses.get(random().nextInt(addresses.size()));
          }
        });
  }

  /** From its words, so that this also compiles against a release that has no such field. */
  static boolean isPartial(Answer.Segments head) {
    return head.toString().contains("isPartial=true");
  }

  Watcher watch(String build, String cohort, boolean quiet) {
    Watcher watcher = new Watcher();
    watcher.quiet = quiet;
    if (!quiet) log("follow", now(), watcher.id, group, build);
    watcher.client = CacheClient.start(config(build, cohort, anyKey(build)), watcher);
    return watcher;
  }

  void follow(String build, String cohort, int ms) throws Exception {
    Watcher watcher = watch(build, cohort, false);
    rest(ms);
    log("left", now(), watcher.id);
    watcher.client.close();
  }

  /** So many boots at once. Each records how long it took, and how many routines it got. */
  void herd(String build, int count, int ms) {
    for (int i = 0; i < count; i++) {
      Thread thread =
          new Thread(
              () -> {
                Set<String> routines = ConcurrentHashMap.newKeySet();
                CountDownLatch booted = new CountDownLatch(1);
                Receiver receiver =
                    new Receiver() {
                      public void received(List<Received> entries) {
                        entries.forEach(entry -> routines.add(entry.routine()));
                      }

                      public void booted() {
                        booted.countDown();
                      }
                    };
                double began = now();
                try (CacheClient client =
                    CacheClient.start(config(build, "", anyKey(build)), receiver)) {
                  boolean done = booted.await(ms, TimeUnit.MILLISECONDS);
                  log("herd", began, now(), group, build, done, routines.size());
                } catch (InterruptedException e) {
                }
              });
      threads.add(thread);
      thread.start();
    }
  }

  Object retire(String build) throws Exception {
    double began = now();
    Object outcome = "failed";
    try (CacheAdmin admin = new CacheAdmin(addresses, keyOf(build), Duration.ofSeconds(8))) {
      outcome = admin.retire(hash(build));
    } catch (IOException e) {
    }
    log("retire", began, now(), group, build, outcome);
    return outcome;
  }

  static boolean rest(int ms) throws InterruptedException {
    for (double end = now() + ms; !stopping && now() < end; )
      Thread.sleep((long) Math.max(1, Math.min(100, end - now())));
    return !stopping;
  }

  static void repeat(Job job) {
    Thread thread =
        new Thread(
            () -> {
              try {
                while (!stopping) job.run();
              } catch (Throwable e) {
                log("crash", now(), "a client:", e);
              }
            });
    threads.add(thread);
    thread.start();
  }

  CacheClient.Config config(String build, String cohort, FleetKey key) {
    return new CacheClient.Config(addresses, key, hash(build), cohort);
  }

  static FleetKey anyKey(String build) {
    return random().nextBoolean() ? readerOf(build) : keyOf(build);
  }

  static FleetKey readerOf(String build) {
    return readers.computeIfAbsent(keyOf(build), FleetKey::forReaders);
  }

  static FleetKey keyOf(String build) {
    return keys.computeIfAbsent(
        service(build),
        service -> {
          try {
            return service.equals("-") ? key : FleetKey.read(Path.of(keyFile + "." + service));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  static String service(String build) {
    return build.contains("/") ? build.substring(0, build.indexOf('/')) : "-";
  }

  static <T> T any(List<T> all) {
    return all.get(random().nextInt(all.size()));
  }

  static String digest(Received entry) {
    List<List<byte[]>> parts = new ArrayList<>();
    for (int part : entry.parts()) {
      parts.add(
          IntStream.of(entry.catalog().part(part))
              .mapToObj(i -> all(entry.catalog().claim(i)))
              .toList());
    }
    return digest(entry.routine(), all(entry.code()), parts);
  }

  /** Covers every byte of the routine's name, the code and the claims. */
  static String digest(String routine, byte[] code, List<List<byte[]>> parts) {
    try {
      MessageDigest sha = MessageDigest.getInstance("SHA-256");
      sha.update((routine + " " + code.length).getBytes(UTF_8));
      sha.update(code);
      for (List<byte[]> part : parts) {
        sha.update((byte) part.size());
        part.forEach(claim -> sha.update(Arrays.copyOf(claim, claim.length + 1)));
      }
      return HexFormat.of().formatHex(sha.digest(), 0, 8);
    } catch (java.security.NoSuchAlgorithmException e) {
      throw new AssertionError(e);
    }
  }

  static String zipf() {
    return "r"
        + ((int) Math.pow(1 + random().nextDouble() * (Math.pow(ROUTINES + 1, 0.2) - 1), 5) - 1);
  }

  static List<byte[]> part(long seed, int most) {
    Random random = new Random(seed);
    return Stream.generate(() -> bytes(random, 8 + random.nextInt(24)))
        .limit(1 + random.nextInt(most))
        .toList();
  }

  static byte[] bytes(Random random, int size) {
    byte[] bytes = new byte[size];
    random.nextBytes(bytes);
    return bytes;
  }

  static byte[] all(ByteReader in) {
    return in.raw(in.remaining());
  }

  static Hash hash(String build) {
    Hash code = Hash.of(build.substring(build.indexOf('/') + 1).getBytes(UTF_8));
    // A config puts the code into the key's service, and calls nobody.
    return new CacheClient.Config(Address.parseList("127.0.0.1:1"), keyOf(build), code, "")
        .fingerprint();
  }

  static String name(Hash hash) {
    return hash.toString().substring(0, 16);
  }

  static Random random() {
    return ThreadLocalRandom.current();
  }

  static int number(String text) {
    return Integer.parseInt(text);
  }

  static double now() {
    return Duration.between(Instant.EPOCH, Instant.now()).toNanos() / 1e6;
  }

  static void log(Object... fields) {
    record.println(
        Stream.of(fields)
            .map(
                f ->
                    f instanceof Double at
                        ? String.format(Locale.ROOT, "%.3f", at)
                        : String.valueOf(f))
            .collect(joining(" ")));
  }
}
