package org.blindrelay.client.query;

import static org.assertj.core.api.Assertions.assertThat;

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
}
