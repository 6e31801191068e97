package fleetwarm.node.serve;

import java.nio.channels.FileChannel;
import java.util.List;

/**
 * Sealed segments that lie end to end in a file.
 *
 * @param release must be run once; the file stays open until then
 */
public record Stretch(
    List<byte[]> nonces, FileChannel file, long offset, long length, Runnable release) {}
