package fleetwarm.node.sim;

import fleetwarm.node.replica.Bookmark;
import fleetwarm.node.replica.Need;
import fleetwarm.node.replica.View;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Shelf;
import fleetwarm.protocol.Hash;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** A client that fetches, and one that follows a build from node to node with its bookmark. */
final class Readers {
  private final World world;
  private final Promises promises;
  private final Hash followed = Writers.BUILDS.get(0);
  private final Set<Promises.Item> sent = new HashSet<>();
  private byte[] position = new byte[0];
  private int answers;

  Readers(World world, Promises promises) {
    this.world = world;
    this.promises = promises;
  }

  void read(SimNode node) {
    read(node, () -> {});
  }

  void read(SimNode node, Runnable onAnswer) {
    Promises.Moment began = promises.now();
    Bookmark bookmark = Bookmark.decode(position);
    Consumer<View> onView =
        view -> {
          answers++;
          onAnswer.run();
          follow(node.store.shelf(), view, bookmark);
          if (view.isComplete()
              || !promises.sawOldDiskSince(began)
              || world.bug == Bug.ABSENT_ON_AN_OLD_DISK) {
            promises.checkFetch(began, node);
            promises.checkFeed(began, followed, sent);
          }
        };
    node.run(
        () -> {
          if (world.bug == Bug.READ_WITHOUT_BARRIER && node.isReady()) {
            node.replica.view(onView);
          } else {
            node.replica.completeView(onView, refusal -> {});
          }
        });
  }

  private void follow(Shelf shelf, View view, Bookmark bookmark) {
    BuildId build = shelf.build(followed).id();
    Need need = view.needOf(bookmark, build);
    for (long record : shelf.sequences(build, need.after(), view.end(), Integer.MAX_VALUE)) {
      if (!need.gaps().contains(record)) {
        shelf.namesAt(record).forEach(name -> sent.add(new Promises.Item(build, name)));
      }
    }
    position = view.position();
  }

  int answers() {
    return answers;
  }
}
