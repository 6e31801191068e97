import java.io.IOException;
import java.net.URI;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.*;
import java.nio.file.attribute.*;
import java.nio.file.spi.FileSystemProvider;
import java.util.Map;
import java.util.Set;

/** Hands each call to the JDK's provider, and uses one other class of the service's. */
public class Provider extends FileSystemProvider {
  final int fee = Fees.fee();
  private final FileSystemProvider jdks;

  public Provider(FileSystemProvider jdks) {
    this.jdks = jdks;
  }

  public String getScheme() {
    return jdks.getScheme();
  }

  public FileSystem newFileSystem(URI uri, Map<String, ?> env) throws IOException {
    return jdks.newFileSystem(uri, env);
  }

  public FileSystem getFileSystem(URI uri) {
    return jdks.getFileSystem(uri);
  }

  public Path getPath(URI uri) {
    return jdks.getPath(uri);
  }

  public SeekableByteChannel newByteChannel(
      Path path, Set<? extends OpenOption> how, FileAttribute<?>... with) throws IOException {
    return jdks.newByteChannel(path, how, with);
  }

  public DirectoryStream<Path> newDirectoryStream(
      Path path, DirectoryStream.Filter<? super Path> filter) throws IOException {
    return jdks.newDirectoryStream(path, filter);
  }

  public void createDirectory(Path path, FileAttribute<?>... with) throws IOException {
    jdks.createDirectory(path, with);
  }

  public void delete(Path path) throws IOException {
    jdks.delete(path);
  }

  public void copy(Path from, Path to, CopyOption... how) throws IOException {
    jdks.copy(from, to, how);
  }

  public void move(Path from, Path to, CopyOption... how) throws IOException {
    jdks.move(from, to, how);
  }

  public boolean isSameFile(Path one, Path other) throws IOException {
    return jdks.isSameFile(one, other);
  }

  public boolean isHidden(Path path) throws IOException {
    return jdks.isHidden(path);
  }

  public FileStore getFileStore(Path path) throws IOException {
    return jdks.getFileStore(path);
  }

  public void checkAccess(Path path, AccessMode... modes) throws IOException {
    jdks.checkAccess(path, modes);
  }

  public <V extends FileAttributeView> V getFileAttributeView(
      Path path, Class<V> type, LinkOption... how) {
    return jdks.getFileAttributeView(path, type, how);
  }

  public <A extends BasicFileAttributes> A readAttributes(
      Path path, Class<A> type, LinkOption... how) throws IOException {
    return jdks.readAttributes(path, type, how);
  }

  public Map<String, Object> readAttributes(Path path, String names, LinkOption... how)
      throws IOException {
    return jdks.readAttributes(path, names, how);
  }

  public void setAttribute(Path path, String name, Object value, LinkOption... how)
      throws IOException {
    jdks.setAttribute(path, name, value, how);
  }
}
