package fleetwarm.app.serve;

import java.io.IOException;
import java.nio.channels.WritableByteChannel;

/** What a client has yet to take of one response. */
interface Unsent {
  /** Writes what the client has room for, and tells whether that was all. */
  boolean writeTo(WritableByteChannel client) throws IOException;

  int bytesLeft();

  /** Gives back its room. Call it once. */
  void release();
}
