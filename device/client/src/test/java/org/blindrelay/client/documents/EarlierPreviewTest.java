package org.blindrelay.client.documents;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.snapshots.Preview;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Statement;
import org.blindrelay.merge.snapshot.Snapshot;
import org.blindrelay.reconcile.SnapshotIndex;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class EarlierPreviewTest {
  static IntStream earlierVersions() {
    return IntStream.range(1, Snapshot.VERSION);
  }

  @ParameterizedTest
  @MethodSource("earlierVersions")
  void whatAnEarlierReleaseFetchedFromASnapshotIsKnownToBeMissing(int version) {
    Office office = new Office(version);
    Tablet tablet = Tablet.join(office, "tablet");
    tablet.count(1);
    Documents documents = tablet.core.documents();
    List<Hash> awaited = List.of(new Encoder().varint(version).hash());
    tablet.core.run(
        () -> {
          Address report =
              new Address(office.space, documents.shared.keyring().topic(office.space, "report"));
          Statement snapshot =
              Statement.snapshot(
                  office.space,
                  office.admin.identity().secrets().signer(),
                  SnapshotIndex.topicOf(report.topic()),
                  awaited,
                  List.of(),
                  new byte[] {(byte) version});
          Hash access = new DocumentSource(documents.shared, report).settledAccess();
          documents.previews.put(
              report, new Preview(snapshot, Map.of(), List.of(), awaited, access));
        });

    assertThat(tablet.report().warnings()).singleElement().asString().contains("fetch it again");
    assertThat(tablet.report().json()).isEqualToIgnoringWhitespace("{\"n\":1}");
  }
}
