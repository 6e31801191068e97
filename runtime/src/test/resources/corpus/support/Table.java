package support;

import java.util.Objects;
import java.util.function.*;

/** A hash map that keeps the order of insertion. */
@SuppressWarnings("unchecked")
public final class Table<K, V> {
  private final class Node {
    final K key;
    V value;
    Node next;

    Node(K key, V value) {
      this.key = key;
      this.value = value;
      link();
    }

    void link() {
      int at = bucket(key);
      next = buckets[at];
      buckets[at] = this;
    }

    @Override
    public String toString() {
      return key + "=" + value;
    }
  }

  private Node[] buckets = new Table.Node[4];
  private final Vec<Node> nodes = new Vec<>();

  private int bucket(Object key) {
    return Math.floorMod(Objects.hashCode(key), buckets.length);
  }

  private Node find(Object key) {
    Node node = buckets[bucket(key)];
    while (node != null && !Objects.equals(node.key, key)) node = node.next;
    return node;
  }

  public V get(Object key) {
    Node node = find(key);
    return node == null ? null : node.value;
  }

  public void put(K key, V value) {
    merge(key, value, (older, newer) -> newer);
  }

  public void merge(K key, V value, BinaryOperator<V> combine) {
    Node node = find(key);
    if (node != null) {
      node.value = combine.apply(node.value, value);
      return;
    }
    nodes.add(new Node(key, value));
    if (nodes.size() > buckets.length) {
      buckets = new Table.Node[buckets.length * 2];
      nodes.forEach(Node::link);
    }
  }

  public V computeIfAbsent(K key, Function<K, V> make) {
    if (find(key) == null) put(key, make.apply(key));
    return get(key);
  }

  public Vec<K> keys() {
    return nodes.map(node -> node.key);
  }

  public void forEach(BiConsumer<K, V> action) {
    for (Node node : nodes) action.accept(node.key, node.value);
  }

  @Override
  public String toString() {
    return "{" + String.join(", ", nodes.map(Object::toString)) + "}";
  }
}
