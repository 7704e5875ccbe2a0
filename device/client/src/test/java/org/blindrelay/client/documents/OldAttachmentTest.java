package org.blindrelay.client.documents;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.blindrelay.client.AttachmentInfo;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.Query;
import org.blindrelay.client.Space;
import org.blindrelay.client.Unlock;
import org.blindrelay.client.documents.attachments.Attachment;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.crdt.Attachments;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.state.Coverage;
import org.blindrelay.sync.state.PrivateRow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OldAttachmentTest {
  @Test
  void itsBundlesReceiptsDoNotSaveAFileThatNobodyMayHave(@TempDir Path dir) {
    try (Device device =
        Internals.createOrganization(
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
      Space aurora = device.createSpace("aurora");
      aurora.document("hull").put("{}");
      core.seal();
      sealWithoutAHeader(core, aurora.id(), "hull", reference);
      core.run(() -> core.outbox().erase(aurora.id()));
      core.run(() -> core.outbox().saved().vouchForAll(aurora.id()));
      Coverage.Bare bare =
          new Coverage.Bare(
              aurora.id(), core.transact(() -> requireNonNull(core.lastOwnBundle(aurora.id()))));
      Batch leftOut = core.following().coverage().putBare(new Batch(), bare);
      core.run(() -> core.verifiedStore().store().engine().write(leftOut));

      assertThat(aurora.document("hull").attachmentInfo())
          .extracting(AttachmentInfo::status)
          .containsExactly(AttachmentInfo.Status.UNKNOWN);
      assertThat(List.of(aurora.document("hull").status(), rowStatus(aurora)))
          .containsOnly(DocumentStatus.TEXT_SAVED);
      core.run(() -> core.following().coverage().dropBare(bare));
      assertThat(rowStatus(aurora)).isEqualTo(DocumentStatus.SAVED);
    }
  }

  /** Attaches a file as 0.3.0 did: its reference and head were a byte shorter. */
  static void sealWithoutAHeader(Core device, Hash space, String name, byte[] reference) {
    byte[] old = Arrays.copyOf(reference, reference.length - 1);
    List<Hash> parts = Attachment.decode(old).parts();
    device.run(
        () -> {
          Address address = new Address(space, device.keyring().topic(space, name));
          Documents documents = device.workspace().documents;
          Engine engine = device.verifiedStore().store().engine();
          documents.committer.commit(
              new Committer.Request(
                  address, edit -> Attachments.attach(edit, "bow", old), parts, true, null));
          byte[] key = PrivateRow.OPEN_BUNDLE.key(space);
          byte[] head = requireNonNull(engine.get(PRIVATE, key));
          engine.write(new Batch().put(PRIVATE, key, Arrays.copyOf(head, head.length - 1)));
          documents.reload();
        });
    device.seal();
  }

  private static DocumentStatus rowStatus(Space space) {
    return space.query(Query.all()).rows().get(0).status();
  }
}
