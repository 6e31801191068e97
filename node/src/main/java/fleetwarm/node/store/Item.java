package fleetwarm.node.store;

import fleetwarm.protocol.Hash;

/** An entry or a chunk of a build. */
record Item(BuildId build, boolean isEntry, Hash hash) {
  byte[] key() {
    return isEntry ? Keys.entry(build, hash) : Keys.chunk(build, hash);
  }
}
