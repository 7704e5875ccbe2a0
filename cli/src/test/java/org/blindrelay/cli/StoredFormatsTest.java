package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.blindrelay.client.AttachmentInfo;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Document;
import org.blindrelay.client.Form;
import org.blindrelay.client.Member;
import org.blindrelay.client.SignOff;
import org.blindrelay.client.SignOffs;
import org.blindrelay.client.SnapshotInfo;
import org.blindrelay.client.Space;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.Unlock;
import org.blindrelay.merge.UndoRefusedException;
import org.blindrelay.server.LocalCluster;
import org.blindrelay.server.NodeDirectory;
import org.blindrelay.server.restore.Confirmation;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each release's devices and nodes must open whole. {@link StoredFilesTest} has the rest. */
@Tag("slow")
class StoredFormatsTest {
  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0"})
  void aReleasesDevicesAndServersStillWork(String release) throws IOException {
    assertStillWorks(release, StoredFormatsTest::assertHasTheSurvey);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.4.0", "0.5.0-early", "0.5.0", "0.6.0"})
  void soDoItsFormsSignOffsPeopleAndErasures(String release) throws IOException {
    assertStillWorks(
        release,
        device -> {
          assertHasTheSurvey(device);
          assertHasTheSecondSpace(device.space("boreas"));
        });
  }

  private void assertStillWorks(String release, Consumer<Device> assertWhole) throws IOException {
    StoredArchive.unpack(release, dir, LocalCluster.freeBasePort());
    keepEmptyRevocationLists();
    LocalCluster cluster =
        LocalCluster.open(dir.resolve("c"), LocalCluster.Options.defaults().withOwned(true));
    try (Device writer = open("writer");
        Device newcomer = open("newcomer")) {
      assertWhole.accept(writer);
      assertThat(writer.status().unackedChanges()).isEqualTo(1);

      // The archives have one store of three, which might have missed an acked change.
      assertThatThrownBy(cluster::up).hasMessageContaining("backup confirm");
      assertThat(new Confirmation(new NodeDirectory(dir.resolve("c/node-1"))).give(null))
          .isEqualTo(Confirmation.Outcome.FOUNDED);
      cluster.up();
      sync(newcomer, cluster);
      assertWhole.accept(newcomer);
      assertThat(newcomer.space("aurora").documents()).containsExactly("survey");

      sync(writer, cluster);
      sync(newcomer, cluster);
      assertThat(newcomer.space("aurora").document("draft").read().toString())
          .isEqualTo("{\"unsaved\":true}");
    } finally {
      cluster.down();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0"})
  void aReleasesUndosAreCarriedOnExactlyOrRefused(String release) throws IOException {
    StoredArchive.unpack("undos-" + release, dir, 0);
    try (Device ada = open("ada")) {
      Document survey = ada.space("aurora").document("survey");
      JsonObject expected = survey.read();
      assertThat(survey.json()).contains("\"hours\":5,", "Bow sound.", "wet");
      survey.redo();
      assertThat(survey.json()).contains("\"Bow bent.\"");
      assertThat(survey.canRedo()).isFalse();
      survey.undo();
      assertThat(survey.read()).isEqualTo(expected);
      survey.undo();
      // The next edit was of a row that is now a copy, and no release kept a link to it.
      assertThatThrownBy(survey::undo).isInstanceOf(UndoRefusedException.class);
      expected.addProperty("hours", 0);
      assertThat(survey.read()).isEqualTo(expected);
    }
  }

  /**
   * The archives have no administrator, whom two nodes with neither store nor list would wait for.
   * Those before 0.3.0 lack the list's second copy, and nobody was revoked in them. Later ones have
   * a note by which a node would take its list for an old copy.
   */
  private void keepEmptyRevocationLists() throws IOException {
    for (int node = 1; node < 3; node++) {
      Path list = dir.resolve("c/node-" + node + "/revocations");
      Files.deleteIfExists(list.resolveSibling("last-fsync"));
      if (!Files.exists(list)) {
        Files.writeString(list, "end\n");
      }
    }
  }

  private static void assertHasTheSurvey(Device device) {
    Document survey = device.space("aurora").document("survey");
    assertThat(survey.read().toString())
        .isEqualTo("{\"findings\":[1.50],\"hours\":10500,\"notes\":\"rust\"}");
    assertThat(survey.warnings()).isEmpty();
    // The newcomer's upkeep may have published one of today's version by now, and no more.
    assertThat(survey.snapshots())
        .noneMatch(each -> each.verdict() == SnapshotInfo.Verdict.FALSE)
        .map(SnapshotInfo::author)
        .doesNotHaveDuplicates()
        .isSubsetOf("writer", "newcomer");
    assertThat(survey.snapshots()).filteredOn(each -> each.author().equals("writer")).hasSize(1);
    ByteArrayOutputStream photo = new ByteArrayOutputStream();
    survey.attachment("photo", photo);
    assertThat(photo.toString(StandardCharsets.UTF_8)).isEqualTo("photo bytes");
  }

  private static void assertHasTheSecondSpace(Space space) {
    assertThat(space.documents()).containsExactly("report");
    assertThat(space.document("medical").isErased()).isTrue();
    assertThat(space.members())
        .filteredOn(each -> "inspector".equals(each.person()))
        .map(Member::name)
        .containsExactlyInAnyOrder("writer", "newcomer");
    assertThat(space.approvers()).containsExactly("writer");

    Document report = space.document("report");
    assertThat(report.warnings()).isEmpty();
    assertThat(report.read().get("mm").getAsInt()).isZero();
    assertThat(report.form()).map(Form::id).contains(space.forms().get("plate").id());
    assertThat(report.problems()).map(Form.Problem::pointer).containsExactly("/mm");
    assertThat(report.history()).isNotEmpty().allMatch(each -> each.writtenAt() != null);
    assertThat(report.attachmentInfo())
        .map(AttachmentInfo::status)
        .containsExactly(AttachmentInfo.Status.SAVED);
    assertThat(report.preview("photo").orElseThrow())
        .asString(StandardCharsets.UTF_8)
        .isEqualTo("preview bytes");

    SignOffs signOffs = report.signOffs();
    SignOff signed = signOffs.current();
    assertThat(signOffs.state()).isEqualTo(SignOff.State.AMENDED);
    assertThat(signed.person()).isEqualTo("inspector");
    assertThat(signed.reason()).isEqualTo("Fit to sail");
    assertThat(report.readAt(signed.heads()).get("mm").getAsInt()).isEqualTo(12);
    ByteArrayOutputStream photo = new ByteArrayOutputStream();
    signOffs.attachment(signed.id(), "photo", photo);
    assertThat(photo.toString(StandardCharsets.UTF_8)).isEqualTo("photo bytes");
  }

  private static void sync(Device device, LocalCluster cluster) {
    device.connect(cluster.clusterJson());
    assertThat(device.sync(SyncOptions.defaults()).problems()).isEmpty();
  }

  private Device open(String name) {
    Unlock unlock = Unlock.passphrase(StoredArchive.PASSPHRASE.toCharArray());
    return Device.open(dir.resolve(name), unlock, DeviceOptions.defaults());
  }
}
