package org.blindrelay.client.documents;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import org.blindrelay.client.AttachmentInfo;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Space;
import org.blindrelay.client.Unlock;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.merge.crdt.Attachments;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OldAttachmentTest {
  @Test
  void itsBundlesReceiptsDoNotSaveAFileThatNobodyMayHave(@TempDir Path dir) {
    try (Device device =
        Device.createOrganization(
            dir.resolve("office"),
            Unlock.key(new byte[32]),
            "o",
            DeviceOptions.defaults().withoutFsync())) {
      Core core = Internals.core(device);
      Space elsewhere = device.createSpace("elsewhere");
      elsewhere.document("hull").attach("crack", new byte[1000]);
      Address address =
          new Address(elsewhere.id(), core.documents().topicOf(core, elsewhere.id(), "hull"));
      byte[] reference =
          core.transact(
              () ->
                  core.documents()
                      .show(address, true, merged -> merged.attachments().get("crack")));
      byte[] asBefore04 = Arrays.copyOf(reference, reference.length - 1);
      Space aurora = device.createSpace("aurora");
      aurora.document("hull").edit(edit -> Attachments.attach(edit, "crack", asBefore04));
      core.seal();
      core.run(() -> core.outbox().erase(aurora.id()));
      core.run(() -> core.outbox().saved().vouchForAll(aurora.id()));

      assertThat(aurora.document("hull").attachmentInfo())
          .extracting(AttachmentInfo::status)
          .containsExactly(AttachmentInfo.Status.UNKNOWN);
    }
  }
}
