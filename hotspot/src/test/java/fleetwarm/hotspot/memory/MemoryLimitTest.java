package fleetwarm.hotspot.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemoryLimitTest {
  @TempDir Path system;

  @Test
  void systemWithoutGroups_hasNoLimit() {
    assertThat(room()).isEqualTo(MemoryLimit.NONE);
  }

  @Test
  void secondVersion_countsCachedFilesAsRoom_butNotSharedMemory() throws IOException {
    write("proc/self/cgroup", "0::/\n");
    write("sys/fs/cgroup/memory.max", "1000\n");
    write("sys/fs/cgroup/memory.current", "900\n");
    write("sys/fs/cgroup/memory.stat", "file 350\nshmem 50\ninactive_file 200\nactive_file 100\n");

    assertThat(room()).isEqualTo(400);
  }

  @Test
  void tightestGroupCounts_alsoAboveOneWithoutALimit() throws IOException {
    write("proc/self/cgroup", "0::/pods/pod/app\n");
    write("sys/fs/cgroup/pods/pod/app/memory.max", "max\n");
    write("sys/fs/cgroup/pods/pod/memory.max", "1000\n");
    write("sys/fs/cgroup/pods/pod/memory.current", "700\n");
    write("sys/fs/cgroup/pods/memory.max", "9000\n");
    write("sys/fs/cgroup/pods/memory.current", "5000\n");

    assertThat(room()).isEqualTo(300);
  }

  @Test
  void firstVersion_isFoundBesideTheSecond_withTheContainersGroupAtTheRoot() throws IOException {
    write("proc/self/cgroup", "0::/\n5:cpu,memory:/docker/abc\n");
    write("sys/fs/cgroup/memory/memory.limit_in_bytes", "1000\n");
    write("sys/fs/cgroup/memory/memory.usage_in_bytes", "900\n");
    write("sys/fs/cgroup/memory/memory.stat", "active_file 1\ntotal_active_file 20\n");

    assertThat(room()).isEqualTo(120);
  }

  @Test
  void firstVersionsLargestNumber_isNoLimit() throws IOException {
    write("proc/self/cgroup", "4:memory:/\n");
    write("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712\n");

    assertThat(room()).isEqualTo(MemoryLimit.NONE);
  }

  @Test
  void firstVersionsLimitOnAHiddenParent_counts() throws IOException {
    write("proc/self/cgroup", "4:memory:/task/app\n");
    write("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712\n");
    write("sys/fs/cgroup/memory/memory.usage_in_bytes", "900\n");
    write("sys/fs/cgroup/memory/memory.stat", "hierarchical_memory_limit 1000\n");

    assertThat(room()).isEqualTo(100);
  }

  @Test
  void limitThatThrottles_counts_andKernelsCachesAreRoom() throws IOException {
    write("proc/self/cgroup", "0::/\n");
    write("sys/fs/cgroup/memory.max", "max\n");
    write("sys/fs/cgroup/memory.high", "1000\n");
    write("sys/fs/cgroup/memory.current", "990\n");
    write("sys/fs/cgroup/memory.stat", "slab_reclaimable 300\nslab_unreclaimable 50\n");

    assertThat(room()).isEqualTo(310);
  }

  @Test
  void machineWithLessLeftThanTheGroup_counts() throws IOException {
    write("proc/self/cgroup", "0::/\n");
    write("sys/fs/cgroup/memory.max", "102400\n");
    write("proc/meminfo", "MemTotal:    900 kB\nMemAvailable:   7 kB\nSwapFree:   1 kB\n");

    assertThat(new MemoryLimit(system.toFile()).get())
        .isEqualTo(new MemoryLimit.Reading(102_400, 8_192));
  }

  private long room() {
    return new MemoryLimit(system.toFile()).get().room();
  }

  private void write(String path, String text) throws IOException {
    Path file = system.resolve(path);
    Files.createDirectories(file.getParent());
    Files.writeString(file, text);
  }
}
