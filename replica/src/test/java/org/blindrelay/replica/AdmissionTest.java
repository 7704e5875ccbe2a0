package org.blindrelay.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  @Test
  void aSyncThatLostItsLinkGoesAheadOfThoseThatHaveNotBegun() {
    Admission admission = new Admission();
    List<String> admitted = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      admission.join(() -> admit(admission, admitted, "new"), false);
    }
    admission.join(() -> admit(admission, admitted, "resumed"), true);
    assertThat(admitted).hasSizeLessThan(100).containsOnly("new");

    admitted.clear();
    admission.setBusy(false);
    admission.setBusy(false);
    assertThat(admitted).containsExactly("resumed", "new");
  }

  private static void admit(Admission admission, List<String> admitted, String name) {
    admitted.add(name);
    admission.setBusy(true);
  }
}
