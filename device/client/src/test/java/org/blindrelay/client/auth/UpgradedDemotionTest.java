package org.blindrelay.client.auth;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.blindrelay.access.Role;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.BundleBuilder;
import org.blindrelay.format.FormatVersion;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An admin is made a writer, writes without knowing it, and an upgraded admin closes that. */
class UpgradedDemotionTest {
  private final Office office = new Office(1);
  private final Core admin = office.admin;
  private final Core ben = office.enrol("ben");
  private final Hash space = admin.with(auth -> Office.foundUnder(FormatVersion.V0_4, auth));

  @ParameterizedTest
  @CsvSource({"false,V0_4,true", "false,V0_3,true", "false,V0_5,false", "true,V0_4,false"})
  void onlyWhatAnEarlierReleaseWentOnShowingStays(
      boolean isUpgradedFirst, FormatVersion writtenUnder, boolean stays) {
    admin.grant(space, Map.of("ben", Role.ADMIN));
    Office.deliver(admin, Office.items(admin, space), ben);
    if (isUpgradedFirst) {
      admin.grant(space, Map.of("ben", Role.WRITER));
    } else {
      // An earlier release made the same grant, and no note.
      Core chief = office.administrator("chief");
      List<Item> before = Office.items(admin, space);
      Office.deliver(admin, before, chief);
      chief.grant(space, Map.of("ben", Role.WRITER));
      Office.deliver(chief, List.of(Office.items(chief, space).get(before.size())), admin);
    }
    Bundle late = report(writtenUnder);
    Office.deliver(ben, List.of(late), admin);
    admin.run(
        () ->
            admin
                .removals()
                .due()
                .forEach(due -> admin.removals().complete(due, List.of(late.id()), List.of())));
    admin.caughtUp(space);

    assertThat(admin.verifiedStore().access(space).rights().removals()).isNotEmpty();
    assertThat(admin.documents().document(admin, space, "report").exists()).isEqualTo(stays);
  }

  private Bundle report(FormatVersion version) {
    ben.documents().document(ben, space, "report").put("{}");
    List<Item> items = Office.items(ben, space);
    Bundle written = (Bundle) items.get(items.size() - 1);
    BundleBuilder again = new BundleBuilder(written.context(), null);
    written.changes().forEach(change -> again.add(change, List.of(), List.of()));
    return again.seal(ben.identity().signer(), version);
  }
}
