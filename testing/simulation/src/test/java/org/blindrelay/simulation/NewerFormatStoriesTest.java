package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Anna's tablet is the old one: to it, the bundles of Ben's are of a kind that it never heard of.
 */
class NewerFormatStoriesTest {
  private final Quay quay = new Quay(Scenario.Host.FORGETFUL);
  private Hash space = Hash.ZERO;
  private boolean upgraded;

  @BeforeEach
  void bothEdit() {
    space = quay.found(quay.anna, quay.ben);
    List.of(quay.admin, quay.anna, quay.ben).forEach(quay::upToDate);
    quay.edit(quay.ben, space, 1);
    quay.edit(quay.anna, space, 1);
    quay.world.network.tap(
        (from, frame) ->
            List.of(!upgraded && Quay.sends(quay.anna, from.other()) ? newer(frame) : frame));
  }

  @Test
  void anOldTabletSavesItsWorkAndIsToldToUpgrade() {
    quay.upToDate(quay.ben);

    SyncResult result = quay.sync(quay.anna);

    assertThat(result.upToDate()).isFalse();
    assertThat(result.problems()).singleElement().asString().contains("upgrade");
    assertThat(result.changesSent()).isEqualTo(1);
    upgraded = true;
    assertThat(quay.upToDate(quay.anna).changesReceived()).isEqualTo(1);
  }

  @Test
  void anOldTabletHandsItsWorkToAShipmateAndStoresNothingThatItCannotRead() {
    quay.meet(quay.anna, quay.ben);

    assertThat(quay.world.counts).as("both are told").containsEntry("peer sync failed", 2L);
    assertThat(Quay.core(quay.anna).status().unackedChanges()).isEqualTo(1);
    assertThat(quay.upToDate(quay.ben).changesSent()).isEqualTo(2);
  }

  @Test
  void anOldTabletPutsSavedWorkBackAfterARestore() {
    Runnable backup = quay.backUp();
    quay.upToDate(quay.anna);
    quay.comeBackFrom(backup);
    quay.upToDate(quay.ben);

    SyncResult result = quay.sync(quay.anna);

    assertThat(result.changesSent()).isEqualTo(1);
    assertThat(result.warnings()).singleElement().asString().contains("the host lacks");
    assertThat(result.problems()).singleElement().asString().contains("upgrade");
    assertThat(quay.sync(quay.anna).warnings()).isEmpty();
    assertThat(quay.upToDate(quay.admin).changesReceived()).isEqualTo(2);
  }

  private static Frame newer(Frame frame) {
    Frame.Builder changed = frame.toBuilder();
    if (frame.hasObjects()) {
      Objects.Builder objects = frame.getObjects().toBuilder();
      for (int i = 0; i < objects.getBodiesCount(); i++) {
        byte[] body = objects.getBodies(i).getEncoded().toByteArray();
        if (Bundle.isBundle(body)) {
          body[0] = 99;
          objects.setBodies(
              i, objects.getBodies(i).toBuilder().setEncoded(ByteString.copyFrom(body)));
        }
      }
      changed.setObjects(objects);
    }
    return changed.build();
  }
}
