package org.blindrelay.client.documents;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.blindrelay.client.auth.Office;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.Responder;
import org.blindrelay.reconcile.SnapshotIndex;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.MemoryEngine;
import org.blindrelay.store.Store;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Place;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Whichever byte of a bundle rots, a store answers as before, or has marked the damage. */
class SilentRotTest {
  private final Office office = new Office(1);
  private final Tablet ada = Tablet.join(office, "ada");
  private final Tablet bo = Tablet.join(office, "bo");

  @Test
  void inWhatASnapshotLeavesOut() {
    ada.count(1);
    bo.pullFrom(ada);
    ada.count(1);
    ada.core.seal();
    bo.count(1);
    bo.core.seal();
    ada.count(1);
    bo.pullFrom(ada);
    List<Bundle> adas = ada.bundles();
    Bundle frontier = adas.get(adas.size() - 1);
    Topic topic = frontier.topics().get(0);

    rotEachByte(
        frontier,
        store ->
            SnapshotIndex.uncovered(
                store.store().space(office.space), topic, List.of(frontier.id()), adas.size()));
  }

  @Test
  void inTheAdmissionsThatARemovedDeviceIsToldOf() {
    office.admin.remove(office.space, "ada");
    ada.count(1);
    office.carry(ada.core, office.admin);
    office.admitAll(office.admin);
    bo.pullFrom(ada);
    Ask ask =
        Ask.newBuilder()
            .setSpace(Wire.bytes(List.of(office.space)))
            .addPlaces(Place.getDefaultInstance())
            .build();

    rotEachByte(
        ada.bundles().get(0),
        store ->
            new Responder(store, ada.core.signer().publicKey())
                .list(ask, 0, new Responder.Budget(100, 0))
                .listing()
                .getIds());
  }

  private void rotEachByte(Bundle bundle, Function<VerifiedStore, @Nullable Object> question) {
    Object right = question.apply(open(bo.disk.copy()));
    byte[] body = bundle.encoded();
    int noticed = 0;
    for (int at = 0; at < body.length; at++) {
      byte[] rotten = body.clone();
      rotten[at] ^= 1;
      MemoryEngine disk = bo.disk.copy();
      Batch rot = new Batch();
      disk.scan(
          Engine.Table.BODIES,
          new byte[] {0},
          (key, value) ->
              !Arrays.equals(value, body) || rot.put(Engine.Table.BODIES, key, rotten) == null);
      disk.write(rot);
      VerifiedStore store = open(disk);
      Object answer = question.apply(store);
      Hash id = bundle.id();
      if (store.store().space(office.space).isDamaged(id)) {
        noticed++;
      } else {
        assertThat(answer).as("byte " + at).isEqualTo(right);
      }
    }
    assertThat(noticed).isPositive();
  }

  private VerifiedStore open(MemoryEngine disk) {
    return new VerifiedStore(new Store(disk, 0), bo.core.organization());
  }
}
