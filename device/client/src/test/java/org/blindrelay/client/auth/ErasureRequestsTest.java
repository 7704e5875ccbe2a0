package org.blindrelay.client.auth;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import java.util.List;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.ErasurePlan;
import org.blindrelay.client.maintenance.ErasureOrders;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Hash;
import org.junit.jupiter.api.Test;

class ErasureRequestsTest {
  private final Office office = new Office(1);
  private final Core admin = office.admin;
  private final Core master = office.member("master", Role.ADMIN);

  private ErasureOrders orders(Core device) {
    return new ErasureOrders(device.workspace(), device.documents(), office.space);
  }

  private void request(Core by, String name) {
    by.documents().document(by, office.space, name).put(new JsonObject());
    by.run(() -> orders(by).request(List.of(name)));
  }

  private void removeMaster() {
    admin.run(() -> admin.workspace().membership(office.space).remove(List.of("master"), false));
  }

  @Test
  void aReleaseThatCannotStoreARequestCanStoreAllThatComesAfterIt() {
    request(admin, "draft");
    removeMaster();
    SpaceAccess access = admin.verifiedStore().access(office.space);
    List<Hash> others =
        access.records().stream()
            .filter(each -> !(each.action() instanceof Action.RequestErasure))
            .map(AccessRecord::id)
            .toList();
    assertThat(access.withPast(others)).isEqualTo(others);
  }

  @Test
  void aRemovalKeepsJustTheRequestsThatItsAuthorHadSeen() {
    request(master, "seen");
    office.carry(master, admin);
    request(master, "unseen");
    removeMaster();
    office.carry(master, admin);
    assertThat(admin.transact(() -> orders(admin).plan(List.of())).documents())
        .map(ErasurePlan.Entry::name)
        .containsExactly("seen");
  }
}
