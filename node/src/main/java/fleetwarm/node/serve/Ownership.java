package fleetwarm.node.serve;

import fleetwarm.codec.MalformedException;
import fleetwarm.node.store.Store;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Note;
import fleetwarm.protocol.Request.Publish;
import fleetwarm.protocol.Scope;
import java.util.List;
import java.util.stream.Stream;

/**
 * Notes a service's name in each of its builds, whose fingerprints hold only a hash of it. The name
 * comes from the key, so no client can give another's.
 */
final class Ownership {
  private Ownership() {}

  /** The publish, with the note if the build lacks it. */
  static Publish stamp(Publish publish, Scope scope, Store store) {
    String routine = Note.Kind.SERVICE.routine();
    if (publish.entries().stream().anyMatch(entry -> entry.label().routine().equals(routine))) {
      throw new MalformedException("only a node says which service owns a build");
    } else if (scope.service().isEmpty() || publish.entries().isEmpty()) {
      return publish;
    }
    Hash fingerprint = publish.fingerprint();
    Note note = new Note(Note.Kind.SERVICE, scope.service(), 0);
    Entry entry = note.entry(fingerprint, "");
    return store.hasEntry(store.build(fingerprint).id(), entry.name())
        ? publish
        : new Publish(
            fingerprint,
            publish.epoch(),
            before(entry, publish.entries()),
            before(note.chunk(), publish.chunks()));
  }

  private static <T> List<T> before(T first, List<T> rest) {
    return Stream.concat(Stream.of(first), rest.stream()).toList();
  }
}
