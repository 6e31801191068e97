package fleetwarm.lab.stock;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.lab.services.Workspace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Keeps what is slow to find out about a job, under a digest of all that it depends on. */
public record Notebook(Workspace workspace) {
  /** A file that may not exist yet. For a job with no known jar it is always a new one. */
  public Path place(String kind, Jvm jvm, Job job) throws IOException {
    Path jar = job.jar();
    if (jar == null) {
      return Files.createTempDirectory(jvm.scratch().folder(), "").resolve(kind);
    }
    // An AOT cache is void once its jars have been written again, even with the same bytes.
    List<Object> facts =
        List.of(
            jvm.jdk().release(),
            jvm.options(),
            job.environment(),
            job.arguments(),
            Files.getLastModifiedTime(jar));
    List<byte[]> inputs =
        new ArrayList<>(List.of(facts.toString().getBytes(UTF_8), Files.readAllBytes(jar)));
    job.requests().forEach(script -> inputs.addAll(List.of(script.opening(), script.cycle())));
    return workspace.place(kind, inputs);
  }
}
