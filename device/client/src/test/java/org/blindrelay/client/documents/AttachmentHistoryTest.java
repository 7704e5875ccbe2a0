package org.blindrelay.client.documents;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.client.auth.Office;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Transaction;
import org.junit.jupiter.api.Test;

class AttachmentHistoryTest {
  @Test
  void eachOfTwoFilesWithOneNameHasTheChangeThatAttachedIt() {
    Office office = new Office(1);
    Tablet anna = Tablet.join(office, "anna");
    Tablet ben = Tablet.join(office, "ben");
    List<Hash> changes =
        List.of(
            anna.report().attach("bow.jpg", new byte[] {1}),
            ben.report().attach("bow.jpg", new byte[] {2}));
    anna.pullFrom(ben);
    List<String> names = new ArrayList<>(anna.report().attachments());
    names.remove("bow.jpg");
    assertThat(anna.report().attachmentHistory(names.get(0))).singleElement().isIn(changes);
  }

  @Test
  void anEditFunctionIsOfferedNoWayToAttachBytesThatCouldNeverBeRead() {
    assertThat(Transaction.class.getMethods())
        .extracting(Method::getName)
        .contains("detach")
        .doesNotContain("attach");
  }
}
