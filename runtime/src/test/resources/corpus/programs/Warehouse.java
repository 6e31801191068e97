package programs;

import static support.Check.*;

import java.util.*;
import java.util.function.*;
import support.*;

/** An event simulation with a heap, a search tree, listeners, transactions and a report. */
public class Warehouse {
  record Money(long cents) implements Comparable<Money> {
    static final Money ZERO = new Money(0);

    Money plus(Money other) {
      return new Money(cents + other.cents);
    }

    Money times(double factor) {
      return new Money(Math.round(cents * factor));
    }

    @Override
    public int compareTo(Money other) {
      return Long.compare(cents, other.cents);
    }

    @Override
    public String toString() {
      return cents / 100 + "." + String.valueOf(100 + cents % 100).substring(1);
    }
  }

  record Item(String name, Money price) {}

  enum Customer {
    RETAIL,
    TRADE {
      @Override
      Money charge(Money price, int count) {
        return super.charge(price, count).times(count > 5 ? 0.85 : 0.95);
      }
    };

    Money charge(Money price, int count) {
      return price.times(count);
    }
  }

  static final class Tree<K extends Comparable<? super K>, V> implements Iterable<V> {
    private static final class Node<K, V> {
      final K key;
      V value;
      Node<K, V> left, right;

      Node(K key) {
        this.key = key;
      }
    }

    private Node<K, V> root;

    void update(K key, UnaryOperator<V> change) {
      root = update(root, key, change);
    }

    private Node<K, V> update(Node<K, V> at, K key, UnaryOperator<V> change) {
      Node<K, V> node = at == null ? new Node<>(key) : at;
      switch (Integer.signum(key.compareTo(node.key))) {
        case -1 -> node.left = update(node.left, key, change);
        case 1 -> node.right = update(node.right, key, change);
        default -> node.value = change.apply(node.value);
      }
      return node;
    }

    @Override
    public Iterator<V> iterator() {
      class Walk implements Iterator<V> {
        final Vec<Node<K, V>> path = new Vec<>();

        Walk descend(Node<K, V> from) {
          for (var node = from; node != null; node = node.left) path.add(node);
          return this;
        }

        public boolean hasNext() {
          return path.size() > 0;
        }

        public V next() {
          var node = path.remove(path.size() - 1);
          descend(node.right);
          return node.value;
        }
      }
      return new Walk().descend(root);
    }
  }

  abstract sealed class Event implements Runnable, Comparable<Event> permits Order, Delivery {
    final double time = now - 10 * StrictMath.log((random(1000) + 1) / 1001.0);
    final Item item;

    Event(Item item) {
      this.item = item;
    }

    @Override
    public int compareTo(Event other) {
      return Double.compare(time, other.time);
    }
  }

  final class Order extends Event {
    final Customer customer = Customer.values()[random(2)];

    Order() {
      super(items[random(items.length)]);
    }

    @Override
    public void run() {
      schedule(new Order());
      int count = 1 + random(9);
      try (Transaction transaction = new Transaction()) {
        transaction.take(item, count);
        transaction.take(items[0], 1);
        sales.merge(item, customer.charge(item.price(), count), Money::plus);
        transaction.undo = new Vec<>();
      } catch (OutOfStock e) {
        listeners.forEach(listener -> listener.accept(e.item));
      }
    }
  }

  final class Delivery extends Event {
    Delivery(Item item) {
      super(item);
    }

    @Override
    public void run() {
      stock.merge(item, 25, Integer::sum);
    }
  }

  static final class OutOfStock extends Exception {
    final transient Item item;

    OutOfStock(Item item) {
      super(item.name());
      this.item = item;
    }
  }

  final class Transaction implements AutoCloseable {
    Vec<Runnable> undo = new Vec<>();

    void take(Item item, int count) throws OutOfStock {
      int had = stock.computeIfAbsent(item, unused -> 0);
      if (had < count) throw new OutOfStock(item);
      stock.put(item, had - count);
      undo.add(() -> stock.merge(item, count, Integer::sum));
    }

    @Override
    public void close() {
      undo.forEach(Runnable::run);
    }
  }

  final Item[] items =
      Vec.of("box,wick,lamp,oil,glass,hook,chain".split(","))
          .map(name -> new Item(name, new Money(name.hashCode() % 2000)))
          .toArray(Item[]::new);
  final Table<Item, Integer> stock = new Table<>();
  final Table<Item, Money> sales = new Table<>();
  final Vec<Consumer<Item>> listeners = new Vec<>();
  Event[] heap = new Event[2];
  int waiting;
  long seed = 7;
  double now;

  int random(int bound) {
    seed = Long.rotateLeft(seed * 6364136223846793005L + 11, 17);
    return (int) Long.remainderUnsigned(seed, bound);
  }

  void schedule(Event event) {
    if (++waiting == heap.length) heap = Arrays.copyOf(heap, 2 * waiting);
    int at = waiting;
    for (; at > 1 && heap[at / 2].compareTo(event) > 0; at /= 2) heap[at] = heap[at / 2];
    heap[at] = event;
  }

  Event earliest() {
    Event first = heap[1], last = heap[waiting--];
    int at = 1;
    for (int child; (child = 2 * at) <= waiting; at = child) {
      if (child < waiting && heap[child + 1].compareTo(heap[child]) < 0) child++;
      if (last.compareTo(heap[child]) <= 0) break;
      heap[at] = heap[child];
    }
    heap[at] = last;
    return first;
  }

  static <T, K extends Comparable<K>> Comparator<T> by(Function<T, K> key) {
    return (a, b) -> key.apply(a).compareTo(key.apply(b));
  }

  public static void main(String[] args) {
    Warehouse house = new Warehouse();
    Tree<String, String> shortages = new Tree<>();
    house.listeners.add(item -> house.schedule(house.new Delivery(item)));
    house.listeners.add(
        item -> shortages.update(item.name(), marks -> Objects.toString(marks, item.name()) + '.'));
    house.schedule(house.new Order());
    Vec<Event> history = new Vec<>();
    while (history.size() < 3000) {
      Event event = house.earliest();
      house.now = event.time;
      event.run();
      history.add(event);
    }
    for (Item item : house.sales.keys().sorted(by(house.sales::get)))
      say(
          item.name().toUpperCase() + " ".repeat(8 - item.name().length()),
          house.sales.get(item),
          house.stock.get(item));
    say(
        house.stock,
        house.now,
        house.sales.keys().map(house.sales::get).fold(Money.ZERO, Money::plus),
        String.join("\n", shortages));
    int[] comparisons = {0};
    Vec<Event> trade =
        history.filter(event -> event instanceof Order order && order.customer == Customer.TRADE);
    say(
        trade
            .sorted(
                (a, b) -> {
                  comparisons[0]++;
                  return a.item.price().compareTo(b.item.price());
                })
            .map(event -> event.time)
            .hashCode(),
        comparisons[0]);
  }
}
