package fleetwarm.node.http;

import fleetwarm.node.serve.Stretch;
import io.netty.channel.DefaultFileRegion;

/** Has the kernel send segments straight from their file, which other downloads share. */
final class StretchRegion extends DefaultFileRegion {
  private final Runnable release;

  StretchRegion(Stretch stretch) {
    super(stretch.file(), stretch.offset(), stretch.length());
    release = stretch.release();
  }

  @Override
  protected void deallocate() {
    release.run();
  }
}
