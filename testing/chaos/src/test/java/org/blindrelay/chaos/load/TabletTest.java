package org.blindrelay.chaos.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Optional;
import org.blindrelay.access.Role;
import org.blindrelay.chaos.record.Event;
import org.blindrelay.chaos.record.Event.Settled;
import org.blindrelay.chaos.record.RecordFile;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Document;
import org.blindrelay.client.NoSuchAttachmentException;
import org.blindrelay.client.Space;
import org.blindrelay.client.Unlock;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.BlindrelayException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an observation that races with the store's growth is excused, and what it is not. */
class TabletTest {
  private final RecordFile record;
  private final Tablet tablet;
  private final Document report;
  private final String request;

  TabletTest(@TempDir Path dir) throws IOException {
    record = new RecordFile(dir.resolve("record"));
    Observer observer = new Observer(record);
    Device device =
        Internals.createOrganization(
            dir.resolve("ann"), Unlock.key(new byte[32]), "Tests", DeviceOptions.defaults());
    try (Device bob =
        Device.request(
            dir.resolve("bob"), Unlock.key(new byte[32]), "bob", DeviceOptions.defaults())) {
      request = bob.enrolmentRequest();
    }
    tablet = new Tablet("ann", observer, () -> device);
    Space space = device.createSpace("aurora");
    observer.name(space.id(), "aurora");
    report = space.document("report");
    report.attach("photo", new byte[10]);
    Internals.core(device).seal();
  }

  @AfterEach
  void close() throws IOException {
    tablet.close();
    record.close();
  }

  @Test
  void anUndisturbedObservationIsRecorded() {
    tablet.observe(() -> read("photo"));
    assertThat(record.events(Settled.class)).hasSize(1);
  }

  @Test
  void anAttachmentThatWentAsAnAccessRecordCameIsNoFailure() {
    tablet.observe(
        () -> {
          String listed = report.attachments().get(0);
          detachPhoto();
          changeAccess();
          return read(listed);
        });
    assertThat(record.events(Settled.class)).isEmpty();
  }

  @Test
  void anAttachmentThatWentAsOnlyEditsCameIsAFailure() {
    assertThatThrownBy(
            () ->
                tablet.observe(
                    () -> {
                      detachPhoto();
                      return read("photo");
                    }))
        .isInstanceOf(NoSuchAttachmentException.class);
  }

  @Test
  void anAttachmentThatWentEarlierIsAFailure() {
    detachPhoto();
    assertThatThrownBy(() -> tablet.observe(() -> read("photo")))
        .isInstanceOf(NoSuchAttachmentException.class);
  }

  @Test
  void growthExcusesNoOtherFailure() {
    BlindrelayException damage = new BlindrelayException("a chunk is damaged");
    assertThatThrownBy(
            () ->
                tablet.observe(
                    () -> {
                      changeAccess();
                      throw damage;
                    }))
        .isSameAs(damage);
  }

  private void changeAccess() {
    tablet.device().enroll(request);
    tablet.device().space("aurora").add("bob", Role.READER);
  }

  private void detachPhoto() {
    report.edit(tx -> tx.detach("photo"));
    Internals.core(tablet.device()).seal();
  }

  private Optional<Event> read(String attachment) {
    report.attachment(attachment, OutputStream.nullOutputStream());
    return Optional.of(new Settled(record.now(), tablet.name, true, 0));
  }
}
