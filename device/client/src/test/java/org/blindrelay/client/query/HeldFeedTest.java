package org.blindrelay.client.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.blindrelay.access.Role;
import org.blindrelay.client.Changes;
import org.blindrelay.client.DocumentChange;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.runtime.Core;
import org.junit.jupiter.api.Test;

class HeldFeedTest {
  @Test
  void eachHeldEditOfADocumentIsNews() {
    Office office = new Office(1);
    office.report(office.admin).put("{}");
    List<Core> leavers =
        List.of(office.member("cy", Role.WRITER), office.member("di", Role.WRITER));
    for (Core leaver : leavers) {
      office.report(leaver).edit(edit -> edit.set("/by", leaver.identity().name()));
      office.admin.remove(office.space, leaver.identity().name());
    }
    Queries queries = new Queries(office.admin);
    String token = queries.changes(office.space, null, 10).token();
    for (Core leaver : leavers) {
      office.carry(leaver, office.admin);
      Changes page = queries.changes(office.space, token, 10);
      assertThat(page.documents()).map(DocumentChange::name).containsExactly("report");
      token = page.token();
    }
    queries.close();
  }

  // index-3
  @Test
  void aTokenBetweenPagesRestartsIfARestoreBringsBackWhatItPassedOver() {
    Office office = new Office(1);
    Inspector inspector = new Inspector(office, "inspector");
    List.of("a", "b", "c").forEach(name -> inspector.document(name).put("{}"));
    String early = inspector.queries.changes(office.space, null, 1).token();
    var backup = inspector.disk.copy();
    inspector.document("a").put("{\"n\": 1}");
    Changes page = inspector.queries.changes(office.space, null, 1);
    assertThat(page.documents()).map(DocumentChange::name).containsExactly("b");

    inspector.reopen(backup);
    assertThat(inspector.queries.changes(office.space, page.token(), 9).restarted()).isTrue();
    assertThat(inspector.queries.changes(office.space, early, 9).restarted()).isFalse();
    inspector.queries.close();
  }

  // signal-1
  @Test
  void aDocumentThatWasReadWhileAnEditWasHeldIsNewsOnceThatIsAdmitted() {
    Office office = new Office(1);
    Core leaver = office.member("cy", Role.WRITER);
    Inspector inspector = new Inspector(office, "inspector");
    office.report(leaver).put("{}");
    inspector.document("other").put("{}");
    office.carry(leaver, inspector.core);
    String token = inspector.queries.changes(office.space, null, 9).token();

    office.admin.remove(office.space, "cy");
    office.carry(office.admin, inspector.core);
    assertThatThrownBy(inspector.document("report")::read).hasMessageContaining("has no");
    assertThat(inspector.document("other").exists()).isTrue();
    office.carry(leaver, office.admin);
    office.admitAll(office.admin);
    office.carry(office.admin, inspector.core);
    inspector.disk.crash(0);
    inspector.reopen(inspector.disk);

    assertThat(inspector.queries.changes(office.space, token, 9).documents())
        .map(DocumentChange::name)
        .containsExactly("report");
    inspector.queries.close();
  }
}
