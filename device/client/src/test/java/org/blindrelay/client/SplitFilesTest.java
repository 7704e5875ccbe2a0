package org.blindrelay.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.blindrelay.access.Role;
import org.blindrelay.client.tooling.Internals;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A new member gets its space from files of a limited size. */
class SplitFilesTest {
  private static final Unlock KEY = Unlock.key(new byte[32]);
  private static final DeviceOptions OPTIONS = DeviceOptions.defaults().withoutFsync();

  @TempDir Path dir;
  private Device admin;
  private Device tablet;
  private Space large;

  @BeforeEach
  void found() {
    admin = Internals.createOrganization(dir.resolve("admin"), KEY, "Tidewater", OPTIONS);
    tablet = Device.request(dir.resolve("tablet"), KEY, "tablet", OPTIONS);
    tablet.join(admin.enroll(tablet.enrolmentRequest()));
    large = admin.createSpace("large");
    byte[] noise = new byte[75_000];
    new Random(1).nextBytes(noise);
    for (int i = 0; i < 12; i++) {
      large
          .document("log" + i)
          .edit(edit -> edit.set("/text", Base64.getEncoder().encodeToString(noise)));
    }
  }

  @AfterEach
  void close() {
    admin.close();
    tablet.close();
  }

  @Test
  void itIsWholeOnceAllOfItsTextIsRead() {
    large.add("tablet", Role.READER);
    List<Path> files = split(List.of(large), 1_000_000);
    assertThat(files).hasSize(2);

    for (Path file : files) {
      tablet.files().read(file);
      assertThat(tablet.core().following().coverage().isBehind(large.id()))
          .isEqualTo(file.equals(files.get(0)));
    }
  }

  @Test
  void noSplitPartsItsGrantFromTheFounding() {
    Space aurora = admin.createSpace("aurora");
    try (Device visitor = Device.request(dir.resolve("visitor"), KEY, "visitor", OPTIONS)) {
      admin.enroll(visitor.enrolmentRequest());
    }
    for (int i = 0; i < 70; i++) {
      aurora.add("visitor", Role.READER);
      aurora.remove("visitor");
    }
    aurora.add("tablet", Role.READER);
    admin.core().seal();
    for (Space space : List.of(large, aurora)) {
      admin.core().run(() -> admin.core().outbox().erase(space.id()));
    }
    admin.core().run(() -> admin.core().outbox().saved().vouchForAll(aurora.id()));
    Path whole = dir.resolve("whole");
    admin.files().write(whole, List.of(large, aurora));

    for (Path file : split(List.of(large, aurora), whole.toFile().length() - 200)) {
      assertThat(tablet.files().read(file).problems()).isEmpty();
    }

    assertThat(tablet.space("aurora").id()).isEqualTo(aurora.id());
  }

  private List<Path> split(List<Space> spaces, long bytes) {
    List<Path> files = new ArrayList<>();
    assertThat(admin.files().writeSplit(dir.resolve("stick"), spaces, bytes, files::add).problems())
        .isEmpty();
    return files;
  }
}
