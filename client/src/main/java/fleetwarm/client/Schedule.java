package fleetwarm.client;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Publishes by the time when they are due, and then by number, as a binary heap. The JDK's cannot
 * remove quickly, and a tree's comparator would enter the profile of the service's own trees. It
 * belongs to the outbox, under whose lock it is called.
 *
 * <p>The program's threads add and remove, and any call may overflow their stack. So each change
 * first finds its place, and is then made without a further call.
 */
final class Schedule {
  static final int ABSENT = -1;

  private static final int FIRST_CAPACITY = 16;

  private Publication[] heap = new Publication[FIRST_CAPACITY];
  private int size;

  int size() {
    return size;
  }

  Publication first() {
    return heap[0];
  }

  /** One that is here already moves to where it is due now. */
  void add(Publication publication) {
    if (publication.place != ABSENT) {
      settle(publication, publication.place, size);
      return;
    }
    if (size == heap.length) {
      heap = Arrays.copyOf(heap, 2 * size);
    }
    put(publication, size, placeAbove(publication, size));
    size++;
  }

  /** Returns whether it was here. */
  @SuppressWarnings("NullAway") // No place past the size is read.
  boolean remove(Publication publication) {
    int gap = publication.place;
    if (gap == ABSENT) {
      return false;
    }
    settle(heap[size - 1], gap, size - 1);
    heap[--size] = null;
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
      Publication publication = heap[place];
      publication.dueNs = Clock.earlier(publication.dueNs, nowNs);
    }
    for (int place = size() / 2 - 1; place >= 0; place--) {
      put(heap[place], place, placeBelow(heap[place], place, size));
    }
  }

  /** Drops all in one step. They keep their places, so none may be given to it again. */
  void clear() {
    size = 0;
    heap = new Publication[FIRST_CAPACITY];
  }

  private void settle(Publication publication, int gap, int end) {
    int above = placeAbove(publication, gap);
    put(publication, gap, above < gap ? above : placeBelow(publication, gap, end));
  }

  private int placeAbove(Publication publication, int gap) {
    int place = gap;
    while (place > 0 && precedes(publication, heap[(place - 1) / 2])) {
      place = (place - 1) / 2;
    }
    return place;
  }

  private int placeBelow(Publication publication, int gap, int end) {
    int place = gap;
    for (int child = 2 * place + 1; child < end; child = 2 * place + 1) {
      if (child + 1 < end && precedes(heap[child + 1], heap[child])) {
        child++;
      }
      if (!precedes(heap[child], publication)) {
        break;
      }
      place = child;
    }
    return place;
  }

  /** Those on the way from the place to the gap move up or down by one. It must call nothing. */
  private void put(Publication publication, int gap, int place) {
    for (int at = gap; at > place; at = (at - 1) / 2) {
      heap[at] = heap[(at - 1) / 2];
      heap[at].place = at;
    }
    Publication moving = publication;
    int at = place;
    for (; at > gap; at = (at - 1) / 2) {
      Publication next = heap[at];
      heap[at] = moving;
      moving.place = at;
      moving = next;
    }
    heap[at] = moving;
    moving.place = at;
  }

  private static boolean precedes(Publication one, Publication other) {
    long lead = other.dueNs - one.dueNs;
    return lead > 0 || (lead == 0 && one.number < other.number);
  }
}
