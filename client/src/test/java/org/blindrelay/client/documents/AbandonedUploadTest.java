package org.blindrelay.client.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import org.blindrelay.client.internal.Office;
import org.blindrelay.store.PartUses;
import org.junit.jupiter.api.Test;

/** An attachment that was not made leaves no chunks behind, and takes none of another's. */
class AbandonedUploadTest {
  private static final byte[] PHOTO = new byte[5 << 20];

  private final Office office = new Office(1);
  private final Tablet tablet = Tablet.join(office, "tablet");
  private final int partsAtFirst = parts(tablet);

  private interface Interruption {
    void happen() throws IOException;
  }

  @Test
  void aStreamThatFails() {
    InputStream failing =
        photoThen(
            () -> {
              throw new IOException("unplugged");
            });
    assertThatThrownBy(() -> tablet.report().attach("film", failing))
        .hasMessageContaining("not attached");
    assertThat(parts(tablet)).isEqualTo(partsAtFirst);
  }

  @Test
  void aDocumentThatWasDeletedMeanwhile() {
    tablet.count(1);
    assertThatThrownBy(() -> tablet.report().attach("film", photoThen(tablet.report()::delete)))
        .hasMessageContaining("is deleted");
    assertThat(parts(tablet)).isEqualTo(partsAtFirst);
  }

  @Test
  void aPowerCut() {
    Tablet[] cutOff = new Tablet[1];
    tablet.report().attach("film", photoThen(() -> cutOff[0] = tablet.backup()));
    assertThat(parts(cutOff[0])).isGreaterThan(partsAtFirst + 1);
    cutOff[0].report().attach("note", new byte[1]);
    assertThat(parts(cutOff[0])).isEqualTo(partsAtFirst + 1);
  }

  @Test
  void oneThatIsUnderWayOrMadeIsKept() {
    tablet.report().attach("film", photoThen(() -> tablet.report().attach("note", new byte[1])));
    tablet.crash();
    tablet.report().attach("sketch", new byte[1]);
    ByteArrayOutputStream film = new ByteArrayOutputStream();
    tablet.report().attachment("film", film);
    assertThat(film.toByteArray()).isEqualTo(PHOTO);
  }

  private static InputStream photoThen(Interruption interruption) {
    InputStream end =
        new InputStream() {
          @Override
          public int read() throws IOException {
            interruption.happen();
            return -1;
          }

          @Override
          public int read(byte[] into, int at, int length) throws IOException {
            return read();
          }
        };
    return new SequenceInputStream(new ByteArrayInputStream(PHOTO), end);
  }

  private int parts(Tablet device) {
    return device.core.transact(
        () ->
            new PartUses(device.core.holdings().store(), office.space)
                .partsAfter(null, Integer.MAX_VALUE)
                .size());
  }
}
