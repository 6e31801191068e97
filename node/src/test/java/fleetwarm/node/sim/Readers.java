package fleetwarm.node.sim;

import fleetwarm.node.replica.Bookmark;
import fleetwarm.node.replica.Need;
import fleetwarm.node.replica.View;
import fleetwarm.node.store.BuildId;
import fleetwarm.node.store.Shelf;
import fleetwarm.protocol.Hash;
import java.util.HashSet;
import java.util.Set;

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
    Read read = new Read(node, onAnswer);
    node.run(
        () -> {
          if (world.bug == Bug.READ_WITHOUT_BARRIER && node.isReady()) {
            node.replica.view(read::onPromptView);
          } else {
            node.replica.promptView(read::onPromptView, refusal -> {});
          }
        });
  }

  /** A read of every build. It is answered once the last build is. */
  private final class Read {
    private final Promises.Moment began = promises.now();
    private final Bookmark bookmark = Bookmark.decode(position);
    private final SimNode node;
    private final Runnable onAnswer;
    private int buildsLeft = Writers.BUILDS.size();

    Read(SimNode node, Runnable onAnswer) {
      this.node = node;
      this.onAnswer = onAnswer;
    }

    void onPromptView(View view) {
      for (Hash build : Writers.BUILDS) {
        if (view.lags(build) && world.bug != Bug.READ_A_BUILD_THAT_LAGS) {
          node.replica.completeView(build, later -> onView(build, later), refusal -> {});
        } else {
          onView(build, view);
        }
      }
    }

    private void onView(Hash build, View view) {
      if (--buildsLeft == 0) {
        answers++;
        onAnswer.run();
      }
      if (build.equals(followed)) {
        follow(node.store.shelf(), view, bookmark);
      }
      if (view.isComplete()
          || !promises.sawOldDiskSince(began)
          || world.bug == Bug.ABSENT_ON_AN_OLD_DISK) {
        promises.checkFetch(began, build, node);
        if (build.equals(followed)) {
          promises.checkFeed(began, followed, sent);
        }
      }
    }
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
