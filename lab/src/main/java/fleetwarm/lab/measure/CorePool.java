package fleetwarm.lab.measure;

import fleetwarm.lab.support.LabException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeSet;

/** Lends cores to many threads, so that none idles while work waits, and no two share one. */
public final class CorePool {
  /** Work on cores that it has to itself. */
  public interface Task<T> {
    T runOn(Cores cores) throws IOException, InterruptedException;
  }

  private record Ticket(int rank, long number) {}

  private final int size;
  private final TreeSet<Integer> free;
  private final Queue<Ticket> waiting =
      new PriorityQueue<>(Comparator.comparingInt(Ticket::rank).thenComparingLong(Ticket::number));
  private long tickets;

  public CorePool(Cores cores) {
    if (cores.numbers().isEmpty()) {
      throw new LabException("this command pins processes to cores, which needs Linux");
    }
    size = cores.count();
    free = new TreeSet<>(cores.numbers());
  }

  /** Runs a task on so many cores, or on all if there are fewer. The lowest rank goes first. */
  public <T> T run(int rank, int wanted, Task<T> task) throws IOException, InterruptedException {
    List<Integer> taken = take(rank, Math.min(wanted, size));
    try {
      return task.runOn(Cores.only(taken));
    } finally {
      giveBack(taken);
    }
  }

  private synchronized List<Integer> take(int rank, int count) throws InterruptedException {
    var ticket = new Ticket(rank, tickets++);
    waiting.add(ticket);
    try {
      while (!ticket.equals(waiting.peek()) || free.size() < count) {
        wait();
      }
    } finally {
      waiting.remove(ticket);
      notifyAll();
    }
    List<Integer> taken = new ArrayList<>(free).subList(0, count);
    taken.forEach(free::remove);
    return List.copyOf(taken);
  }

  private synchronized void giveBack(List<Integer> cores) {
    free.addAll(cores);
    notifyAll();
  }
}
