package fleetwarm.sharing;

import java.util.ArrayList;
import java.util.List;

/** One instance's client: it polls the log, and sends one batch of due drafts at a time. */
final class SimTransport implements Transport {
  private static final int BATCH = 256;

  /** Real counts came out at one to two times the truth. */
  private static final double OVERCOUNT = 1.4;

  private final SimInstance instance;
  private final SimCache cache;
  private final List<HeldParcel> outbox = new ArrayList<>();
  private HeldParcel lastSent;
  private Inbox inbox;
  private long pollNs;
  private long tickNs;
  private boolean booted;
  private int read;

  SimTransport(SimInstance instance, SimCache cache, long firstAnswerNs) {
    this.instance = instance;
    this.cache = cache;
    this.pollNs = firstAnswerNs;
  }

  @Override
  public void start(Inbox started) {
    inbox = started;
    cache.followers++;
  }

  @Override
  public Parcel publish(Draft draft, long notBeforeNs) {
    outbox.add(new HeldParcel(draft, notBeforeNs));
    return outbox.get(outbox.size() - 1);
  }

  /** Returns how many entries it delivered. */
  int advance(long nowNs) {
    if (!cache.away && (lastSent == null || lastSent.saved)) {
      send(nowNs);
    }
    if (booted && nowNs >= tickNs) {
      tickNs = nowNs + 500 * Bench.MS;
      inbox.tick();
    }
    if (nowNs < pollNs + (booted ? 3 * cache.backlogNs(nowNs) : 0)) {
      return 0;
    }
    pollNs = nowNs + Math.min(400, 100 + cache.followers / 15) * Bench.MS;
    if (cache.away) {
      inbox.crowd(0);
      return 0;
    }
    List<Offer> news = new ArrayList<>();
    for (; read < cache.log.size(); read++) {
      if (cache.publishers.get(read) != instance) {
        news.add(cache.log.get(read));
      }
    }
    inbox.deliver(news);
    if (!booted) {
      booted = true;
      inbox.packEnds();
    }
    inbox.crowd(1 + (int) (OVERCOUNT * (cache.followers - 1)));
    return news.size();
  }

  private void send(long nowNs) {
    int[] sent = {0};
    outbox.removeIf(
        parcel -> {
          boolean due = parcel.isPending() && parcel.notBeforeNs <= nowNs && sent[0]++ < BATCH;
          if (due) {
            cache.publish(instance, parcel, nowNs);
            lastSent = parcel;
          }
          return due || !parcel.isPending();
        });
  }
}
