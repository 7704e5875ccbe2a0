package org.blindrelay.cli.documents;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.Base64;
import java.util.Random;
import org.blindrelay.access.Role;
import org.blindrelay.cli.port.Port;
import org.blindrelay.cli.port.WithPort;
import org.blindrelay.client.AttachmentInfo;
import org.blindrelay.client.Device;
import org.blindrelay.client.Document;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.tooling.Internals;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Real servers, through connections that break sooner than one bundle is across. */
@Tag("slow")
class BreakingLinkTest extends WithPort {
  private static final SyncOptions BRIEF =
      SyncOptions.defaults().withTimeout(Duration.ofSeconds(40));
  private static final int TEXT_BYTES = 120_000;
  private static final int PHOTO_BYTES = 400_000;
  private static final int WORK_BYTES = 4 * TEXT_BYTES + PHOTO_BYTES;

  private final Random random = new Random(1);

  @Test
  void largeBundlesAndAPhotoComeDown() {
    Device author = port.writer("down");
    byte[] photo = writeMuch(report(author, "down"));
    Port.sync(author);
    Device reader = onABadLink(port.newcomer("down", Role.READER));

    SyncResult result = reader.sync(BRIEF);

    assertThat(result.problems()).isEmpty();
    assertThat(result.bytesReceived()).isLessThan(2 * WORK_BYTES);
    assertThat(report(reader, "down").json()).isEqualTo(report(author, "down").json());
    assertThat(photoOf(report(reader, "down"))).isEqualTo(photo);
  }

  @Test
  void largeBundlesAndAPhotoGoUp() {
    Device reader = port.writer("up");
    Device author = onABadLink(port.writer("up"));
    byte[] photo = writeMuch(report(author, "up"));

    SyncResult result = author.sync(BRIEF);

    assertThat(result.problems()).isEmpty();
    assertThat(result.bytesSent()).isLessThan(2 * WORK_BYTES);
    Port.sync(reader);
    assertThat(report(reader, "up").json()).isEqualTo(report(author, "up").json());
    assertThat(photoOf(report(reader, "up"))).isEqualTo(photo);
  }

  @Test
  void oneDocumentCanBeFetched() {
    Device author = port.writer("one");
    writeMuch(report(author, "one"));
    Port.sync(author);
    Device reader = onABadLink(port.newcomer("one", Role.READER));

    reader.fetch("one", "report", BRIEF);

    assertThat(report(reader, "one").json()).isEqualTo(report(author, "one").json());
    assertThat(report(reader, "one").attachmentInfo())
        .extracting(AttachmentInfo::status)
        .containsExactly(AttachmentInfo.Status.UNKNOWN);
  }

  @Test
  void aLogWhoseListingsOutlastAConnectionComesDown() {
    Device author = port.writer("many");
    report(author, "many").put("{\"hours\": 0}");
    for (int i = 0; i < 1600; i++) {
      report(author, "many").edit(edit -> edit.increment("/hours", 1));
      Internals.core(author).run(Internals.core(author)::seal);
    }
    Port.sync(author);
    Device reader = onABadLink(port.newcomer("many", Role.READER));

    SyncResult result = reader.sync(BRIEF);

    assertThat(result.problems()).isEmpty();
    assertThat(report(reader, "many").json()).isEqualTo("{\"hours\":1600}");
  }

  private Device onABadLink(Device device) {
    device.close();
    return port.open(device.name(), options -> options.withSocketFactory(new BadLink(0, 100_000)));
  }

  /** Fills two bundles, and returns the photo that it attached. */
  private byte[] writeMuch(Document report) {
    for (int i = 0; i < 4; i++) {
      String pointer = "/text" + i;
      String text = Base64.getEncoder().encodeToString(bytes(TEXT_BYTES * 3 / 4));
      report.edit(edit -> edit.set(pointer, text));
    }
    byte[] photo = bytes(PHOTO_BYTES);
    report.attach("photo", photo);
    return photo;
  }

  private byte[] bytes(int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return bytes;
  }

  private static byte[] photoOf(Document report) {
    ByteArrayOutputStream photo = new ByteArrayOutputStream();
    report.attachment("photo", photo);
    return photo.toByteArray();
  }

  private static Document report(Device device, String space) {
    return device.space(space).document("report");
  }
}
