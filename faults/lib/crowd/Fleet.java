import fleetwarm.client.*;
import fleetwarm.client.admin.CacheAdmin;
import fleetwarm.codec.ByteReader;
import fleetwarm.protocol.*;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.function.*;

/**
 * Many instances in one JVM, each a CacheClient. It reads "ID COMMAND NUMBER..." lines, runs each
 * on a thread of its own, and answers "ID JSON". Each entry names its build and routine, and every
 * entry that comes is checked. It ends with its input.
 */
public final class Fleet {
  /** Routines from this number on are news, whose arrival at each follower is timed. */
  static final int NEWS = 1_000_000;

  static final String FLAGS =
      "UseSerialGC UseParallelGC UseG1GC UseCompressedOops UseCompressedClassPointers"
          + " UseCompactObjectHeaders UseObjectMonitorTable ObjectAlignmentInBytes GCCardSizeInBytes"
          + " UseCondCardMark LockingMode PreserveFramePointer CompactStrings AutoBoxCacheMax"
          + " OmitStackTraceInFastThrow StackShadowPages UseTLAB";
  static final int SERVICES = Integer.getInteger("services", 500);

  static List<Address> nodes;
  static FleetKey key;
  static final AtomicLong wrong = new AtomicLong();
  static final Queue<Instance> instances = new ConcurrentLinkedQueue<>();
  static final Queue<long[]> samples = new ConcurrentLinkedQueue<>();
  static final Map<Long, Long> savedAt = new ConcurrentHashMap<>();
  static final Map<Long, Long> sentAt = new ConcurrentHashMap<>();
  static final Queue<long[]> starts = new ConcurrentLinkedQueue<>();
  static final Map<Integer, long[]> variants = new ConcurrentHashMap<>();

  static final class Instance implements Receiver {
    final int build;
    final long startMs = now();
    final BitSet got = new BitSet();
    final Map<Integer, Long> news = new ConcurrentHashMap<>();
    final CountDownLatch up = new CountDownLatch(1);
    volatile long bootedMs, toldMs, revokedMs;
    volatile CacheClient client;
    volatile Supplier<Counters> counters;
    volatile Candidacy candidacy;

    Instance(int build) {
      this.build = build;
    }

    @Override
    public void received(List<Received> entries) {
      for (Received entry : entries) {
        int routine = Integer.parseInt(entry.routine().substring(1));
        ByteReader code = entry.code();
        if (!Arrays.equals(code.raw(8), head(build, routine))) {
          wrong.incrementAndGet();
        } else if (routine >= NEWS) {
          byte[] rest = code.raw(code.remaining());
          byte[] sent = code(build, routine, 8 + rest.length);
          wrong.addAndGet(Arrays.equals(rest, 0, rest.length, sent, 8, sent.length) ? 0 : 1);
          news.putIfAbsent(routine, now());
        } else {
          synchronized (got) {
            got.set(routine);
          }
        }
      }
    }

    int count() {
      synchronized (got) {
        return got.cardinality();
      }
    }

    @Override
    public void booted() {
      bootedMs = now();
      up.countDown();
    }

    @Override
    public void unseeded(String difference) {
      toldMs = now();
    }

    @Override
    public void revoked() {
      revokedMs = now();
      if (client != null) {
        client.reportRevoked();
      }
    }
  }

  static final class Times {
    final List<Long> all = new ArrayList<>();

    synchronized void add(long ms) {
      all.add(ms);
    }

    @Override
    public synchronized String toString() {
      Collections.sort(all);
      int n = all.size();
      return n == 0
          ? "{\"n\":0,\"p50\":0,\"max\":0,\"late\":0}"
          : "{\"n\":%d,\"p50\":%d,\"max\":%d,\"late\":%d}"
              .formatted(
                  n, all.get(n / 2), all.get(n - 1), all.stream().filter(x -> x > 2000).count());
    }
  }

  interface Work {
    void run(int i) throws Exception;
  }

  static long now() {
    return System.currentTimeMillis();
  }

  static Hash print(int build) {
    return Hash.of(("build " + build).getBytes(StandardCharsets.UTF_8));
  }

  static String name(int build) {
    return "service" + letters(build % SERVICES) + "-1." + build / SERVICES + ".0";
  }

  static String letters(int number) {
    return "" + (char) ('a' + number / 26 % 26) + (char) ('a' + number % 26);
  }

  /** As many as the agent gives, and as long. */
  static Traits traits(int build) {
    Map<String, String> all = new LinkedHashMap<>();
    all.put(Traits.MAIN_CLASS, "com.example." + letters(build % SERVICES) + ".Main");
    all.put(Traits.CODE, print(build).toString().substring(0, 16));
    all.put(Traits.NAME, name(build));
    all.put("module path", "none");
    all.put("agents", "none");
    all.put("fleetwarm", "0123456789abcdef");
    all.put("JDK", "Eclipse Adoptium 25.0.1+8-LTS (01234567)");
    all.put(Traits.PROCESSOR, "AMD family 25 model 17");
    all.put("processor's features", "1234567890abcdef");
    for (String flag : FLAGS.split(" ")) {
      all.put(flag, "false");
    }
    all.put("size of G1's regions (which the heap's size, -Xmx, decides)", "1 MB");
    all.put("encoding of references (which the heap's size, -Xmx, decides)", "32 bits");
    all.put("encoding of classes", "with a base");
    all.put("order of Object's methods", "01234567");
    return Traits.of(all);
  }

  static CacheClient.Config config(int build, boolean hasTraits) {
    return hasTraits
        ? new CacheClient.Config(nodes, key, print(build), "", name(build), traits(build))
        : new CacheClient.Config(nodes, key, print(build), "");
  }

  static byte[] head(int build, int routine) {
    return ByteBuffer.allocate(8).putInt(build).putInt(routine).array();
  }

  /** It deflates to about half. News does not, so that hundreds of clients can read it in time. */
  static byte[] code(int build, int routine, int bytes) {
    byte[] code = new byte[Math.max(8, bytes)];
    new Random(routine).nextBytes(code);
    for (int i = 0; routine < NEWS && i < code.length; i++) {
      code[i] &= 15;
    }
    System.arraycopy(head(build, routine), 0, code, 0, 8);
    return code;
  }

  static Publication publish(CacheClient client, int build, int routine, int bytes) {
    return client.publish("r" + routine, 1, code(build, routine, bytes), List.of());
  }

  static void parallel(int count, Work work) throws Exception {
    List<FutureTask<?>> all = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int n = i;
      all.add(
          new FutureTask<>(
              () -> {
                work.run(n);
                return null;
              }));
      Thread.ofVirtual().start(all.get(i));
    }
    for (FutureTask<?> task : all) {
      task.get();
    }
  }

  static void each(int count, int threads, Work work) throws Exception {
    AtomicInteger next = new AtomicInteger();
    parallel(
        threads,
        thread -> {
          for (int i; (i = next.getAndIncrement()) < count; ) {
            work.run(i);
          }
        });
  }

  @SuppressWarnings("unchecked")
  static Instance start(int build, boolean hasTraits, boolean mayBeLight) throws Exception {
    Instance instance = new Instance(build);
    if (mayBeLight && Boolean.getBoolean("light")) {
      instance.counters =
          (Supplier<Counters>)
              Class.forName("fleetwarm.client.Light")
                  .getMethod("start", CacheClient.Config.class, Receiver.class)
                  .invoke(null, config(build, hasTraits), instance);
    } else {
      instance.client = CacheClient.start(config(build, hasTraits), instance);
      instance.counters = instance.client::counters;
    }
    return instance;
  }

  static void sleepUntil(long ms) throws InterruptedException {
    Thread.sleep(Math.max(0, ms - now()));
  }

  public static void main(String[] words) throws Exception {
    nodes = Address.parseList(words[0]);
    key = FleetKey.read(Path.of(words[1]));
    for (Scanner in = new Scanner(System.in); in.hasNextLine(); ) {
      String[] w = in.nextLine().split(" ");
      long[] n = Arrays.stream(w).skip(2).mapToLong(Long::parseLong).toArray();
      Thread.ofPlatform()
          .start(
              () -> {
                String answer;
                try {
                  answer = obey(w[1], n, Arrays.stream(n).mapToInt(x -> (int) x).toArray());
                } catch (Throwable e) {
                  e.printStackTrace();
                  answer = "{\"error\":\"" + e.toString().replaceAll("[\"\n\\\\]", " ") + "\"}";
                }
                System.out.println(w[0] + " " + answer);
              });
    }
    Runtime.getRuntime().halt(0);
  }

  static String obey(String command, long[] longs, int[] n) throws Exception {
    return switch (command) {
      case "fill" -> fill(n[0], n[1], n[2], n[3], n[4], n[5]);
      case "follow" -> follow(n[0], n[1], n[2], n[3]);
      case "arrive" -> arrive(n[0], n[1], n[2], n[3]);
      case "herd" -> herd(n[0], n[1], n[2], n[3], n[4] == 1, n[5] == 1, n[6]);
      case "churn" -> churn(n[0], n[1], n[2], n[3], n[4]);
      case "flood" -> flood(n[0], n[1], n[2], n[3], n[4]);
      case "seed" -> seed(n[0], n[1], n[2], n[3], n[4]);
      case "sprinkle" -> sprinkle(n[0], n[1], n[2], n[3], n[4]);
      case "record" -> record();
      case "feed" -> feed(n[0], n[1]);
      case "probe" -> probe(n[0], n[1]);
      case "samples" -> samples(longs[0], longs[1]);
      case "arrivals" -> arrivals(n[0], n[1], n[2], longs[3], n[4]);
      case "tell" -> tell(n[0]);
      case "counters" -> counters();
      case "close" -> close(n[0]);
      case "measure" -> measure(n[0], n[1], n[2], n[3], n[4], n[5]);
      case "report" -> report(n[0], n[1], n[2], n[3], n[4]);
      case "audit" -> audit(n[0], n[1], n[2], n[3]);
      default -> throw new IllegalArgumentException(command);
    };
  }

  /** Saves routines of many builds, each with a name and traits, as a seeder would. */
  static String fill(int first, int builds, int from, int routines, int bytes, int threads)
      throws Exception {
    long began = now();
    each(
        builds,
        threads,
        i -> {
          int build = first + i;
          try (CacheClient client = CacheClient.startWithoutReceiving(config(build, true))) {
            Queue<Publication> open = new ArrayDeque<>();
            long[] its = new long[routines];
            for (int r = 0, done = 0; r < routines; r++) {
              open.add(publish(client, build, from + r, bytes));
              while (open.size() > (r == routines - 1 ? 0 : 1024)) {
                Publication next = open.remove();
                if (next.await(120_000) != Publication.State.SAVED) {
                  throw new IOException("not saved: " + client.counters().problem());
                }
                its[done++] = next.entry().variant();
              }
            }
            variants.put(build, its);
          }
        });
    return "{\"ms\":%d,\"at\":%d}".formatted(now() - began, now());
  }

  /** Starts instances of seeded builds at a pace, and waits for their packs. */
  static String follow(int count, int first, int builds, int perSecond) throws Exception {
    long began = now();
    List<Instance> all = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      sleepUntil(began + 1000L * i / perSecond);
      all.add(start(first + i % builds, false, true));
      if (i >= perSecond) {
        var unused = all.get(i - perSecond).up.await(20, TimeUnit.SECONDS);
      }
    }
    instances.addAll(all);
    long end = now() + 60_000;
    int lacking = 0;
    for (Instance each : all) {
      lacking += each.up.await(Math.max(0, end - now()), TimeUnit.MILLISECONDS) ? 0 : 1;
    }
    return "{\"lacking\":%d,\"ms\":%d}".formatted(lacking, now() - began);
  }

  /** The same within so many seconds, whatever becomes of their packs. */
  static String arrive(int count, int first, int builds, int seconds) throws Exception {
    long began = now();
    for (int i = 0; i < count; i++) {
      sleepUntil(began + 1000L * seconds * i / count);
      instances.add(start(first + i % builds, false, true));
    }
    return "{}";
  }

  /** Starts instances that may have traits and may bid, and times their packs. They stay. */
  static String herd(
      int count,
      int overMs,
      int build,
      int routines,
      boolean hasTraits,
      boolean bids,
      int patienceS)
      throws Exception {
    long began = now();
    List<Instance> all = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      sleepUntil(began + (long) overMs * i / count);
      Instance instance = start(build, hasTraits, false);
      all.add(instance);
      instances.add(instance);
      if (bids) {
        instance.candidacy = bid(build, hasTraits);
      }
    }
    long end = now() + 1000L * patienceS;
    Times packs = new Times();
    int lacking = 0;
    for (Instance each : all) {
      if (each.up.await(Math.max(0, end - now()), TimeUnit.MILLISECONDS)) {
        packs.add(each.bootedMs - each.startMs);
        lacking += each.count() < routines ? 1 : 0;
      }
    }
    return "{\"packs\":%s,\"none\":%d,\"short\":%d,\"wrong\":%d}"
        .formatted(packs, count - packs.all.size(), lacking, wrong.get());
  }

  static Candidacy bid(int build, boolean hasTraits) {
    return Candidacy.start(
        () -> config(build, hasTraits),
        0,
        new Candidacy.Listener() {
          @Override
          public void heard(Stance stance) {}

          @Override
          public void warn(String message) {}
        });
  }

  /** Half of the numbers go to the first build, a quarter to the second, and so on. */
  static int unevenly(int number, int builds) {
    return Integer.numberOfTrailingZeros(number + 1) % builds;
  }

  /** Herds start once a second, whatever became of the last. Each instance bids, and soon ends. */
  static String churn(int first, int builds, int perSecond, int lifeS, int seconds)
      throws Exception {
    long began = now();
    for (int i = 0; i < perSecond * seconds; i++) {
      sleepUntil(began + i / perSecond * 1000L);
      int build = first + unevenly(i, builds);
      Thread.ofVirtual()
          .start(
              new FutureTask<>(
                  () -> {
                    Instance instance = start(build, true, false);
                    try (CacheClient client = instance.client;
                        Candidacy candidacy = bid(build, true)) {
                      var unused = instance.up.await(lifeS, TimeUnit.SECONDS);
                      starts.add(new long[] {instance.startMs, now(), instance.count()});
                      sleepUntil(instance.startMs + 1000L * lifeS);
                    }
                    return null;
                  }));
    }
    return "{}";
  }

  /** Each publisher of a build of its own sends an entry at a pace, whatever became of the last. */
  static String flood(int first, int publishers, int gapMs, int bytes, int seconds)
      throws Exception {
    long began = now();
    parallel(
        publishers,
        i -> {
          int build = first + i;
          try (CacheClient client = start(build, true, false).client) {
            for (int k = 0; k < 1000L * seconds / gapMs; k++) {
              sleepUntil(began + (long) k * gapMs + (long) gapMs * i / publishers);
              var unused = client.publish("r" + k, 1, code(build, k, bytes), List.of());
            }
          }
        });
    return "{}";
  }

  /** Publishes news in parcels at a pace, and notes when each was saved. */
  static String seed(int build, int parcels, int gapMs, int perParcel, int bytes) throws Exception {
    Times saves = new Times();
    AtomicInteger unsaved = new AtomicInteger();
    long began = now();
    try (CacheClient client = CacheClient.startWithoutReceiving(config(build, true))) {
      parallel(
          parcels,
          i -> {
            sleepUntil(began + (long) i * gapMs);
            long at = now();
            List<Publication> sent = new ArrayList<>();
            for (int k = 0; k < perParcel; k++) {
              sentAt.put((long) build << 32 | NEWS + i * perParcel + k, at);
              sent.add(publish(client, build, NEWS + i * perParcel + k, bytes));
            }
            for (int k = 0; k < perParcel; k++) {
              if (sent.get(k).await(Math.max(0, at + 60_000 - now())) == Publication.State.SAVED) {
                savedAt.put((long) build << 32 | NEWS + i * perParcel + k, now());
                saves.add(now() - at);
              } else {
                unsaved.incrementAndGet();
              }
            }
          });
    }
    return "{\"saves\":%s,\"unsaved\":%d}".formatted(saves, unsaved.get());
  }

  /** Gives one build after another an entry of news, each from a new publisher. */
  static String sprinkle(int first, int builds, int perSecond, int bytes, int seconds)
      throws Exception {
    long began = now();
    parallel(
        perSecond * seconds,
        i -> {
          sleepUntil(began + 1000L * i / perSecond);
          int build = first + i % builds;
          int routine = NEWS + i / builds;
          sentAt.put((long) build << 32 | routine, now());
          try (CacheClient client = CacheClient.startWithoutReceiving(config(build, false))) {
            if (publish(client, build, routine, bytes).await(60_000) == Publication.State.SAVED) {
              savedAt.put((long) build << 32 | routine, now());
            }
          }
        });
    return "{}";
  }

  /**
   * All that is needed to time news across machines. A save is a build, a routine, and when it was
   * sent and saved. An arrival is a build, a routine, when the last of this JVM's followers got it,
   * and how many lack it. A follower that booted after the first arrival is not timed.
   */
  static String record() {
    List<Object> saves = new ArrayList<>(), arrivals = new ArrayList<>();
    sentAt.forEach(
        (id, at) -> saves.add(List.of(id >> 32, id.intValue(), at, savedAt.getOrDefault(id, 0L))));
    Map<Integer, List<Instance>> byBuild = new TreeMap<>();
    instances.forEach(i -> byBuild.computeIfAbsent(i.build, b -> new ArrayList<>()).add(i));
    byBuild.forEach(
        (build, its) -> {
          Map<Integer, Long> first = new TreeMap<>();
          its.forEach(each -> each.news.forEach((r, at) -> first.merge(r, at, Math::min)));
          first.forEach(
              (routine, firstMs) -> {
                long last = 0, lacking = 0;
                for (Instance each : its) {
                  Long at = each.news.get(routine);
                  lacking += at == null ? 1 : 0;
                  if (at != null && each.bootedMs != 0 && each.bootedMs < firstMs) {
                    last = Math.max(last, at);
                  }
                }
                arrivals.add(List.of(build, routine, last, lacking));
              });
        });
    return "{\"at\":%d,\"builds\":%s,\"saves\":%s,\"arrivals\":%s,\"starts\":%s,\"probes\":%s,\"wrong\":%d}"
        .formatted(
            now(), byBuild.keySet(), saves, arrivals, rows(starts), rows(samples), wrong.get());
  }

  static List<String> rows(Collection<long[]> all) {
    return all.stream().map(Arrays::toString).toList();
  }

  /** From each save of {@link #seed} to its last follower in this JVM that was there by then. */
  static String feed(int build, int patienceS) throws Exception {
    long end = now() + 1000L * patienceS;
    Times toLast = new Times();
    int missing = 0;
    for (Map.Entry<Long, Long> saved : savedAt.entrySet()) {
      if (saved.getKey() >> 32 == build) {
        long last = 0;
        for (Instance each : instances) {
          if (each.build == build && each.bootedMs != 0 && each.bootedMs < saved.getValue()) {
            Long at;
            while ((at = each.news.get(saved.getKey().intValue())) == null && now() < end) {
              Thread.sleep(50);
            }
            missing += at == null ? 1 : 0;
            last = Math.max(last, (at == null ? now() : at) - saved.getValue());
          }
        }
        toLast.add(last);
      }
    }
    return "{\"to_last\":%s,\"missing\":%d,\"wrong\":%d}".formatted(toLast, missing, wrong.get());
  }

  /** When this JVM's followers of some builds got one routine that was saved at a time. */
  static String arrivals(int first, int builds, int routine, long savedMs, int patienceS)
      throws Exception {
    long end = now() + 1000L * patienceS;
    Times times = new Times();
    int missing = 0;
    for (Instance each : instances) {
      if (each.build >= first && each.build < first + builds) {
        while (!each.news.containsKey(routine) && now() < end) {
          Thread.sleep(50);
        }
        if (each.news.containsKey(routine)) {
          times.add(Math.max(0, each.news.get(routine) - savedMs));
        } else {
          missing++;
        }
      }
    }
    return "{\"times\":%s,\"missing\":%d,\"wrong\":%d}".formatted(times, missing, wrong.get());
  }

  /**
   * A quiet build: twice a second one entry is saved, fetched by name, and awaited by a follower.
   */
  static String probe(int build, int seconds) throws Exception {
    Instance follower = start(build, false, false);
    var unused = follower.up.await(30, TimeUnit.SECONDS);
    CacheClient client = CacheClient.startWithoutReceiving(config(build, false));
    Thread.ofPlatform()
        .start(
            () -> {
              for (int i = 0; i < 2 * seconds; i++) {
                int routine = NEWS + i;
                Thread.ofVirtual().start(() -> sample(client, follower, routine));
                try {
                  Thread.sleep(500);
                } catch (InterruptedException e) {
                  return;
                }
              }
            });
    return "{}";
  }

  /** Its times: begun, saved, fetched, fed; and whether the fetch called it absent. */
  static void sample(CacheClient client, Instance follower, int routine) {
    long[] sample = {now(), 0, 0, 0, 0};
    samples.add(sample);
    try {
      Publication sent = publish(client, follower.build, routine, 64);
      if (sent.await(600_000) != Publication.State.SAVED) {
        return;
      }
      sample[1] = now();
      Thread.ofVirtual()
          .start(
              () -> {
                try {
                  while (!follower.news.containsKey(routine)) {
                    Thread.sleep(50);
                  }
                  sample[3] = Math.max(sample[1], follower.news.get(routine));
                } catch (InterruptedException e) {
                  return;
                }
              });
      while (sample[2] == 0) {
        try (CacheAdmin admin = new CacheAdmin(nodes, key, Duration.ofSeconds(20))) {
          Answer.Found found = admin.fetch(print(follower.build), sent.entry().name());
          sample[4] = found.entries().isEmpty() ? 1 : 0;
          sample[2] = now();
        } catch (IOException tryAgain) {
          Thread.sleep(200);
        }
      }
    } catch (InterruptedException e) {
      return;
    }
  }

  /** Of the samples that were begun in a stretch. One that is still open counts with its age. */
  static String samples(long fromMs, long toMs) {
    Times save = new Times(), fetch = new Times(), feed = new Times();
    long absent = 0;
    for (long[] each : samples) {
      if (each[0] >= fromMs && each[0] < toMs) {
        save.add((each[1] == 0 ? now() : each[1]) - each[0]);
        if (each[1] != 0) {
          fetch.add((each[2] == 0 ? now() : each[2]) - each[1]);
          feed.add((each[3] == 0 ? now() : each[3]) - each[1]);
        }
        absent += each[4];
      }
    }
    return "{\"save\":%s,\"fetch\":%s,\"feed\":%s,\"absent\":%d,\"wrong\":%d}"
        .formatted(save, fetch, feed, absent, wrong.get());
  }

  /** How a build is known, and when the first of its instances heard of its revocation, or 0. */
  static String tell(int build) {
    var heard = instances.stream().filter(each -> each.build == build && each.revokedMs != 0);
    long atMs = heard.mapToLong(each -> each.revokedMs).min().orElse(0);
    return "{\"fingerprint\":\"%s\",\"name\":\"%s\",\"revoked_at\":%d}"
        .formatted(print(build), name(build), atMs);
  }

  static String counters() {
    long requests = 0, away = 0, bytes = 0, chosen = 0, told = 0, booted = 0, failures = 0;
    for (Instance each : instances) {
      Counters now = each.counters.get();
      requests += now.requests();
      bytes += now.packBytes() + now.feedBytes();
      failures += now.failures();
      away += now.reachable() ? 0 : 1;
      told += each.toldMs != 0 ? 1 : 0;
      booted += each.bootedMs != 0 ? 1 : 0;
      chosen += each.candidacy != null && each.candidacy.stance().isOfASeeder() ? 1 : 0;
    }
    return ("{\"n\":%d,\"booted\":%d,\"requests\":%d,\"away\":%d,\"bytes\":%d,\"chosen\":%d,"
            + "\"told\":%d,\"failures\":%d,\"wrong\":%d}")
        .formatted(
            instances.size(), booted, requests, away, bytes, chosen, told, failures, wrong.get());
  }

  static String close(int build) throws Exception {
    List<Instance> going = instances.stream().filter(each -> each.build == build).toList();
    instances.removeIf(each -> each.build == build);
    each(
        going.size(),
        32,
        i -> {
          going.get(i).client.close();
          if (going.get(i).candidacy != null) {
            going.get(i).candidacy.close();
          }
        });
    return "{}";
  }

  /** One measurement of each instance. A control is one in so many; warm ones have this speed. */
  static String measure(int first, int builds, int each, int controls, int percent, int threads)
      throws Exception {
    long began = now();
    each(
        builds,
        threads,
        b -> {
          MeasurementSender sender = new MeasurementSender(config(first + b, false));
          Random random = new Random(b);
          for (int i = 0; i < each; i++) {
            boolean isControl = i < controls;
            double speed = (isControl ? 1 : percent / 100.0) * (1 + 0.01 * random.nextGaussian());
            var window = new Measurement.Window(600_000, (long) (120_000 / speed), 1_000_000, true);
            var group = isControl ? Measurement.Group.CONTROL : Measurement.Group.WARM;
            sender.send(
                new Measurement(
                    random.nextLong() >>> 1,
                    group,
                    0,
                    3_600_000,
                    isControl ? 40_000 : 4_000,
                    window));
          }
          sender.close();
        });
    return "{\"ms\":%d}".formatted(now() - began);
  }

  /** Instances start at a pace, report on so many of their build's variants, and end. */
  static String report(int first, int builds, int count, int perSecond, int outcomes)
      throws Exception {
    long began = now();
    Times times = new Times();
    parallel(
        count,
        i -> {
          sleepUntil(began + 1000L * i / perSecond);
          int build = first + i % builds;
          long[] its = variants.get(build);
          List<Request.Outcome> all = new ArrayList<>();
          for (int k = 0; k < outcomes; k++) {
            all.add(new Request.Outcome(its[(i / builds * outcomes + k) % its.length], true));
          }
          Network network = new Network(nodes, key, Approach.ANY);
          long at = now();
          Broadcast sent =
              new Broadcast(
                  Links.inOrder(network).all(),
                  new Request.Report(print(build), "", all),
                  System.nanoTime() + 4_000_000_000L);
          while (sent.next() != null) {}
          times.add(now() - at);
          network.close();
        });
    return "{\"times\":%s}".formatted(times);
  }

  /** Each node alone must give a start all routines of each build. */
  static String audit(int first, int builds, int step, int routines) throws Exception {
    AtomicInteger lacking = new AtomicInteger(), asked = new AtomicInteger();
    parallel(
        nodes.size(),
        node -> {
          for (int build = first; build < first + builds; build += step) {
            Instance instance = new Instance(build);
            var config =
                new CacheClient.Config(List.of(nodes.get(node)), key, print(build), "")
                    .through(Approach.FIXED);
            try (CacheClient client = CacheClient.start(config, instance)) {
              var unused = instance.up.await(30, TimeUnit.SECONDS);
              asked.incrementAndGet();
              lacking.addAndGet(instance.count() < routines ? 1 : 0);
            }
          }
        });
    return "{\"asked\":%d,\"lacking\":%d,\"wrong\":%d}"
        .formatted(asked.get(), lacking.get(), wrong.get());
  }
}
