package fleetwarm.client;

import java.util.ArrayList;
import java.util.List;

/**
 * Publishes by the time when they are due, and then by number, as a binary heap. The JDK's cannot
 * remove quickly, and a tree's comparator would enter the profile of the service's own trees. It
 * belongs to the outbox, under whose lock it is called.
 */
final class Schedule {
  static final int ABSENT = -1;

  private List<Publication> heap = new ArrayList<>();

  int size() {
    return heap.size();
  }

  Publication first() {
    return heap.get(0);
  }

  void add(Publication publication) {
    heap.add(publication);
    rise(publication, heap.size() - 1);
  }

  /** Returns whether it was here. */
  boolean remove(Publication publication) {
    int place = publication.place;
    if (place == ABSENT) {
      return false;
    }
    Publication last = heap.remove(heap.size() - 1);
    if (place < heap.size()) {
      sink(last, place);
      rise(last, last.place);
    }
    publication.place = ABSENT;
    return true;
  }

  /** The first that are due, in order. They stay. */
  List<Publication> due(int most, long nowNs) {
    List<Publication> due = new ArrayList<>(most); // Nothing may fail while some are out.
    while (due.size() < most && size() > 0 && first().dueNs - nowNs <= 0) {
      due.add(first());
      remove(first());
    }
    for (int i = 0; i < due.size(); i++) {
      add(due.get(i));
    }
    return due;
  }

  /** Makes all due by now. */
  void release(long nowNs) {
    for (int place = size() - 1; place >= 0; place--) {
      Publication publication = heap.get(place);
      publication.dueNs = Clock.earlier(publication.dueNs, nowNs);
    }
    for (int place = size() / 2 - 1; place >= 0; place--) {
      sink(heap.get(place), place);
    }
  }

  /** Drops all in one step. They keep their places, so none may be given to it again. */
  void clear() {
    heap = new ArrayList<>();
  }

  private void rise(Publication publication, int from) {
    int place = from;
    for (; place > 0 && precedes(publication, heap.get((place - 1) / 2)); place = (place - 1) / 2) {
      put(heap.get((place - 1) / 2), place);
    }
    put(publication, place);
  }

  private void sink(Publication publication, int from) {
    int place = from;
    for (int child = 2 * place + 1; child < size(); child = 2 * place + 1) {
      if (child + 1 < size() && precedes(heap.get(child + 1), heap.get(child))) {
        child++;
      }
      if (!precedes(heap.get(child), publication)) {
        break;
      }
      put(heap.get(child), place);
      place = child;
    }
    put(publication, place);
  }

  private void put(Publication publication, int place) {
    heap.set(place, publication);
    publication.place = place;
  }

  private static boolean precedes(Publication one, Publication other) {
    long lead = other.dueNs - one.dueNs;
    return lead > 0 || (lead == 0 && one.number < other.number);
  }
}
