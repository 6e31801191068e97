package fleetwarm.sharing;

import fleetwarm.codec.Blocks;
import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.codec.Ints;
import fleetwarm.codec.Memory;
import fleetwarm.protocol.Run;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a seeder has published, from then until it is saved. Each publish is encoded at once into
 * {@link Memory}. Only a window of them is handed to the transport, which reads the bytes back one
 * batch at a time. So the heap holds little however far the cache is behind. Any thread may call
 * it.
 */
final class Spool {
  private static final int WINDOW = 1_024;

  /** After a batch, what follows within this time makes the next. */
  private static final long GATHER_NS = 250_000_000;

  /** A publish that waits for the window is its three blocks. */
  private static final int WORDS = 3;

  private final Transport transport;
  private final long budgetBytes;
  private final Blocks blocks;
  private final Ints waiting;

  /** For each routine, one more than the highest grade. */
  private final Ints published;

  private final Ints saved;
  private final ArrayDeque<Sent> window = new ArrayDeque<>();
  private int head;
  private int tail;
  private long heldBytes;
  private long batchNs;
  private int overflowed;
  private int refused;

  /** The evidence of a final note that waits for the backlog. */
  private @Nullable String owedEvidence;

  Spool(Transport transport, Memory memory, long budgetBytes, long nowNs) {
    this.transport = transport;
    this.budgetBytes = budgetBytes;
    blocks = memory.newBlocks();
    waiting = memory.newInts();
    published = memory.newInts();
    saved = memory.newInts();
    batchNs = nowNs - GATHER_NS;
  }

  synchronized boolean hasRoom() {
    collect();
    return heldBytes < budgetBytes;
  }

  /** Past twice the budget it counts the publish as lost, and {@link #save} says so. */
  synchronized void add(int routine, Draft draft, long nowNs) {
    published.set(routine, Math.max(published.get(routine), draft.grade() + 1));
    collect();
    if (heldBytes / 2 >= budgetBytes) {
      overflowed++;
      return;
    }
    ByteWriter label = new ByteWriter().unsigned(routine).u8(draft.grade());
    label.signed(draft.hotness()).string(draft.routine());
    byte[] code = draft.code().encode();
    byte[] parts = encode(draft.parts());
    waiting.setAll(tail, new int[] {put(label.toByteArray()), put(code), put(parts)});
    tail += WORDS;
    send(WINDOW, nowNs);
  }

  /** Hands the transport as many as have been saved since. */
  synchronized void advance(long nowNs) {
    for (Iterator<Sent> all = window.iterator(); all.hasNext(); ) {
      Sent sent = all.next();
      if (!sent.parcel.isPending()) {
        all.remove();
        sent.finish();
      }
    }
    send(WINDOW, nowNs);
  }

  /** The transport holds a final note back only for what it has been handed. */
  synchronized void reportSeeded(String evidence) {
    owedEvidence = evidence;
    reportIfAllSent();
  }

  /** Hands the transport all, for its last attempt. */
  synchronized void sendAll(long nowNs) {
    send(Integer.MAX_VALUE, nowNs);
  }

  /** Tells whether the highest grade that was published is saved. */
  synchronized boolean isSaved(int routine) {
    collect();
    return saved.get(routine) > 0 && saved.get(routine) == published.get(routine);
  }

  synchronized boolean hasLost() {
    return overflowed + refused > 0;
  }

  /** Waits until all are saved. Returns why they are not, or "". */
  String save(long timeoutMs) throws InterruptedException {
    long startNs = System.nanoTime();
    for (long leftMs = timeoutMs; ; ) {
      advance(System.nanoTime());
      String problem = transport.save(leftMs);
      leftMs = timeoutMs - (System.nanoTime() - startNs) / 1_000_000;
      if (isIdle() || leftMs <= 0) {
        return describe(problem);
      }
    }
  }

  synchronized void addTo(Map<String, Number> statistics) {
    statistics.put("publishes_spooled", backlog());
    statistics.put("publishes_overflowed", overflowed);
  }

  private synchronized boolean isIdle() {
    collect();
    return window.isEmpty() && backlog() == 0;
  }

  private synchronized int backlog() {
    return (tail - head) / WORDS;
  }

  private synchronized String describe(String problem) {
    collect();
    List<String> problems = new ArrayList<>();
    if (!problem.isEmpty()) {
      problems.add(problem);
    } else if (!window.isEmpty()) {
      problems.add("some publishes are not saved yet");
    }
    if (backlog() > 0) {
      problems.add(backlog() + " publishes have not been sent");
    }
    if (overflowed > 0) {
      problems.add(overflowed + " publishes were dropped because the cache was too far behind");
    }
    if (refused > 0 && problem.isEmpty()) {
      problems.add(refused + " publishes were refused");
    }
    return String.join("; ", problems);
  }

  private void send(int most, long nowNs) {
    for (; head < tail && window.size() < most; head += WORDS) {
      if (nowNs - batchNs > 0) {
        batchNs = nowNs - batchNs >= GATHER_NS ? nowNs : batchNs + GATHER_NS;
      }
      window.add(new Sent(waiting.get(head), waiting.get(head + 1), waiting.get(head + 2)));
    }
    if (head == tail) {
      head = 0;
      tail = 0;
    }
    reportIfAllSent();
  }

  private void reportIfAllSent() {
    if (owedEvidence != null && head == tail) {
      if (overflowed > 0) {
        transport.reportRun(Run.State.FAILED, "not all of its code could be saved");
      } else {
        transport.reportRun(Run.State.SEEDED, owedEvidence);
      }
      owedEvidence = null;
    }
  }

  /** The transport works mostly in order, so between advances only the first is asked. */
  private void collect() {
    while (!window.isEmpty() && !window.element().parcel.isPending()) {
      window.remove().finish();
    }
  }

  private int put(byte[] bytes) {
    heldBytes += bytes.length;
    return blocks.put(new ByteReader(bytes));
  }

  private void free(int block) {
    heldBytes -= blocks.size(block);
    blocks.free(block);
  }

  private static byte[] encode(List<List<byte[]>> parts) {
    ByteWriter out = new ByteWriter().unsigned(parts.size());
    for (List<byte[]> part : parts) {
      out.unsigned(part.size());
      for (byte[] claim : part) {
        out.bytes(claim);
      }
    }
    return out.toByteArray();
  }

  /** A publish in the window. */
  private final class Sent implements Draft.Content {
    private final int routine;
    private final int grade;
    private final int code;
    private final int parts;
    private final Transport.Parcel parcel;
    private boolean finished;

    Sent(int label, int code, int parts) {
      ByteReader in = blocks.read(label);
      this.routine = (int) in.unsigned();
      this.grade = in.u8();
      this.code = code;
      this.parts = parts;
      long hotness = in.signed();
      parcel = transport.publish(new Draft(in.string(), hotness, grade, this), batchNs);
      free(label);
    }

    void finish() {
      finished = true;
      free(code);
      free(parts);
      if (parcel.isSaved()) {
        saved.set(routine, Math.max(saved.get(routine), grade + 1));
      } else {
        refused++;
      }
    }

    @Override
    public byte[] encode() {
      ByteReader in = read(code);
      return in.raw(in.remaining());
    }

    @Override
    public List<List<byte[]>> parts() {
      ByteReader in = read(parts);
      List<List<byte[]>> all = new ArrayList<>();
      for (int partsLeft = in.count(); partsLeft > 0; partsLeft--) {
        List<byte[]> part = new ArrayList<>();
        for (int claimsLeft = in.count(); claimsLeft > 0; claimsLeft--) {
          part.add(in.bytes());
        }
        all.add(part);
      }
      return all;
    }

    /** A transport that is closed ends its parcels while its thread may still be reading them. */
    private ByteReader read(int block) {
      synchronized (Spool.this) {
        if (finished) {
          throw new IllegalStateException("the publish has ended");
        }
        return blocks.read(block);
      }
    }
  }
}
