package org.blindrelay.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.ForwardingEngine;
import org.blindrelay.store.StoreException;
import org.blindrelay.store.sqlite.SqliteEngine;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The file that holds an unsent photo cannot be read for a while. */
class FailedReadTest {
  private static final Unlock KEY = Unlock.key(new byte[32]);
  private static final DeviceOptions OPTIONS = DeviceOptions.defaults().withoutFsync();
  private static final int CHUNKS = 40;

  @TempDir Path dir;
  private final byte[] photo = new byte[CHUNKS * 65_000];

  private Device open() {
    return Device.open(dir.resolve("tablet"), KEY, OPTIONS);
  }

  private static byte[] look(Device tablet) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    tablet.space("aurora").document("hull").attachment("crack", out);
    return out.toByteArray();
  }

  @BeforeEach
  void attachAndLoseTheFile() throws IOException {
    new Random(1).nextBytes(photo);
    try (Device tablet = Internals.createOrganization(dir.resolve("tablet"), KEY, "o", OPTIONS)) {
      tablet.createSpace("aurora").document("hull").attach("crack", photo);
    }
    Files.move(dir.resolve("tablet/bodies.1"), dir.resolve("away"));
  }

  private void bringTheFileBack() throws IOException {
    Files.move(dir.resolve("away"), dir.resolve("tablet/bodies.1"));
  }

  @Test
  void oneLookMarksEveryChunkForTheNextSync() {
    try (Device tablet = open()) {
      assertThatThrownBy(() -> look(tablet)).hasMessageContaining("sync to fetch it");
      assertThat(tablet.core().verifiedStore().store().damageCount()).isEqualTo(CHUNKS);
    }
  }

  @Test
  void aDiskWithNoByteLeftIsStillReadAndClosed() throws IOException {
    bringTheFileBack();
    Platform full =
        new Platform() {
          @Override
          public Engine openStore(Path file, boolean fsync) {
            return new ForwardingEngine(SqliteEngine.open(file, fsync)) {
              @Override
              public boolean hasRoom() {
                return false;
              }

              @Override
              public void sync() {
                rollback();
                throw new StoreException("the disk is full");
              }

              private boolean written;

              @Override
              public void write(Batch batch) {
                written = true;
                super.write(batch);
              }

              @Override
              public void rollback() {
                written = false;
                super.rollback();
              }

              @Override
              public void close() {
                try {
                  if (written) {
                    sync();
                  }
                } finally {
                  super.close();
                }
              }
            };
          }

          @Override
          public long elapsedMillis() {
            return 0;
          }
        };
    try (Device tablet = Device.open(dir.resolve("tablet"), KEY, OPTIONS.withPlatform(full))) {
      assertThat(tablet.space("aurora").documents()).containsExactly("hull");
    }
  }

  @Test
  void theNextCallWorksOnceTheFaultHasPassed() throws IOException {
    try (Device tablet = open()) {
      assertThatThrownBy(() -> look(tablet)).isInstanceOf(BlindrelayException.class);
      bringTheFileBack();
      assertThat(look(tablet)).isEqualTo(photo);
    }
  }

  @Test
  void soDoesTheNextProcess() throws IOException {
    try (Device tablet = open()) {
      assertThatThrownBy(() -> look(tablet)).isInstanceOf(BlindrelayException.class);
    }
    open().close();
    bringTheFileBack();
    try (Device tablet = open()) {
      assertThat(look(tablet)).isEqualTo(photo);
    }
  }
}
