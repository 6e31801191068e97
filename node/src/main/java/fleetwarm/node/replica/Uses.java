package fleetwarm.node.replica;

import java.util.List;

/** What a node knows of when builds were last used, at any node. */
public interface Uses {
  /** A count of its changes, which is never 0. */
  long version();

  /** Those that changed after a version; after 0, all. */
  List<LastUse> since(long version);

  /** Keeps the use unless it knows of a later one. */
  void hear(LastUse use);
}
