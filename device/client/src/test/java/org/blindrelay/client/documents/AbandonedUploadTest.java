package org.blindrelay.client.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import org.blindrelay.client.auth.Office;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.store.PartUses;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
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

  @Test
  void aSpaceThatWasFreedMeanwhile() {
    Runnable free =
        () -> {
          tablet.core.outbox().saved().vouchForAll(office.space);
          tablet.core.workspace().eviction(office.space).run();
          tablet.core.keyring().setFollowed(office.space, true);
        };
    assertThatThrownBy(() -> tablet.report().attach("film", photoThen(() -> tablet.core.run(free))))
        .hasMessageContaining("was freed");
    assertThat(parts(tablet)).isEqualTo(partsAtFirst);
    tablet.core.run(() -> tablet.core.following().coverage().readFromCluster(office.space));
    tablet.count(1);
    assertThat(tablet.bundles()).singleElement().matches(bundle -> bundle.parts().isEmpty());
  }

  @Test
  void aChangeWhoseChunksAreGoneIsStillSealed() {
    tablet.report().attach("note", new byte[1]);
    Store store = tablet.core.verifiedStore().store();
    Hash chunk =
        tablet.core.documents().attachmentRoots(tablet.core, office.space, "report", "note").get(0);
    tablet.core.run(() -> new PartUses(store, office.space).drop(chunk));
    assertThat(tablet.bundles()).hasSize(1);
    assertThat(store.damage(9)).containsExactly(new Store.Damage(office.space, chunk, true));
  }

  @Test
  void aCopyFromMidUploadKeepsTheChunksOnceItHasTheChange() {
    Tablet[] copy = new Tablet[1];
    tablet.report().attach("film", photoThen(() -> copy[0] = tablet.backup()));
    Item header =
        Office.items(tablet.core, office.space).stream()
            .filter(AttachmentHeader.class::isInstance)
            .findAny()
            .orElseThrow();
    SpaceStore from = tablet.core.verifiedStore().store().space(office.space);
    SpaceStore to = copy[0].core.verifiedStore().store().space(office.space);
    for (Hash part : tablet.core.verifiedStore().reachableParts(header)) {
      if (!to.holdsPart(part)) {
        to.addPart(Part.decode(from.part(part)));
      }
    }
    copy[0].pullFrom(tablet);
    copy[0].report().attach("note", new byte[1]);
    assertThat(copy[0].report().attachment("film", new ByteArrayOutputStream()))
        .isEqualTo(PHOTO.length);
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
            new PartUses(device.core.verifiedStore().store(), office.space)
                .partsAfter(null, Integer.MAX_VALUE)
                .size());
  }
}
