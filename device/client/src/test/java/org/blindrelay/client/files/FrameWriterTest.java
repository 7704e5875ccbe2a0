package org.blindrelay.client.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.blindrelay.wire.Frame;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FrameWriterTest {
  @Test
  void theNextWriteDeletesADraftThatAStoppedOneLeft(@TempDir Path stick) throws IOException {
    Path abandoned = Files.write(stick.resolve(UUID.randomUUID() + ".partial"), new byte[9]);
    Path download = Files.write(stick.resolve("film.partial"), new byte[9]);

    new FrameWriter(stick.resolve("work")).close();

    assertThat(abandoned).doesNotExist();
    assertThat(download).exists();
  }

  @Test
  void ofTwoWritersOfOneNameTheLaterIsRefusedAndSpoilsNothing(@TempDir Path share) {
    Path file = share.resolve("work");
    Frame quicks = Frame.newBuilder().setNode(1).build();
    try (FrameWriter slow = new FrameWriter(file);
        FrameWriter quick = new FrameWriter(file)) {
      slow.accept(Frame.newBuilder().setNode(2).build());
      quick.accept(quicks);
      quick.finish();

      assertThatThrownBy(slow::finish).hasMessageContaining("exists already");
    }
    assertThat(FrameReader.firstOfSound(file)).isEqualTo(quicks);
    assertThat(share.toFile().list()).containsExactly("work");
  }
}
