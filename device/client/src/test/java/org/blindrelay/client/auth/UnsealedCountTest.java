package org.blindrelay.client.auth;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.blindrelay.client.Document;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Hash;
import org.blindrelay.store.ForwardingEngine;
import org.blindrelay.store.MemoryEngine;
import org.blindrelay.sync.state.PrivateRow;
import org.junit.jupiter.api.Test;

class UnsealedCountTest {
  /** More than stay parsed in memory. */
  private static final int SPACES = 40;

  private int pageScans;
  private final Core admin =
      new Office(
              1,
              new ForwardingEngine(new MemoryEngine()) {
                @Override
                public void scan(Table table, byte[] from, byte[] to, Visitor visitor) {
                  pageScans +=
                      table == Table.PRIVATE && PrivateRow.OPEN_PAGE.isKindOf(from) ? 1 : 0;
                  super.scan(table, from, to, visitor);
                }
              })
          .admin;

  @Test
  void countingTheChangesOfManySpacesReadsOnlyThoseThatHaveChanged() {
    List<Hash> spaces =
        IntStream.range(0, SPACES).mapToObj(ship -> admin.createSpace("ship-" + ship)).toList();
    spaces.forEach(space -> report(space).put("{}"));
    assertThat(unsealed()).containsExactly((long) SPACES, 0L);
    assertThat(pageScans).isPositive();
    pageScans = 0;

    report(spaces.get(0)).edit(edit -> edit.set("/mm", 12));
    assertThat(unsealed()).containsExactly(SPACES + 1L, 0L);
    report(spaces.get(1)).attach("weld.jpg", new byte[100]);
    assertThat(unsealed()).containsExactly(SPACES + 2L, 1L);
    admin.run(() -> admin.documents().seal(spaces.get(1)::equals));
    assertThat(unsealed()).containsExactly((long) SPACES, 0L);

    assertThat(pageScans).isLessThanOrEqualTo(2);
  }

  private Document report(Hash space) {
    return admin.documents().document(admin, space, "report");
  }

  /** The changes, and then the attachments. */
  private List<Long> unsealed() {
    return admin.transact(
        () -> {
          long[] files = {0};
          admin.documents().forEachUnsealedAttachment((bytes, isPreview, isAcked) -> files[0]++);
          return List.of(admin.documents().unsealedChanges(), files[0]);
        });
  }
}
