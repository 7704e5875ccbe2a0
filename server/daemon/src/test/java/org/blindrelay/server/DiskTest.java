package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskTest {
  @TempDir Path dir;

  @Test
  void aListingHasAllThatStaysWhileOtherFilesGo() throws IOException {
    Path stays = Files.createFile(dir.resolve("stays"));
    for (int round = 0; round < 20; round++) {
      Path going = Files.createDirectory(dir.resolve("going"));
      for (int i = 0; i < 200; i++) {
        Files.createFile(going.resolve("file-" + i));
      }
      CompletableFuture<Void> gone = CompletableFuture.runAsync(() -> Disk.deleteTree(going));
      do {
        assertThat(Disk.tree(dir)).contains(dir, stays);
      } while (!gone.isDone());
      gone.join();
    }
    assertThat(Disk.tree(dir)).containsExactly(dir, stays);
  }
}
