package org.blindrelay.client.documents;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.Replay;
import org.blindrelay.client.documents.changes.Slice;
import org.blindrelay.format.BundleHeader;
import org.blindrelay.format.Change;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatVersion;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.secrets.ChangeCipher;
import org.blindrelay.secrets.DocumentKey;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.state.PrivateRow;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UnmarkedEditsTest {
  /**
   * Before the removal its author saw the finding, and so did one of this release without a mark.
   */
  @ParameterizedTest
  @CsvSource({"true,true,1", "true,false,0", "false,true,0"})
  void anOldEditOverAHeldOneIsAConflictOnceThatIsAdmitted(
      boolean isOld, boolean isAfterRemoval, int conflicts) {
    Vandal scene = new Vandal(1);
    Tablet writer = scene.honest;
    scene.own.report().edit(edit -> edit.set("/text", "CRACKED"));
    byte[] plaintext = scene.plaintext(edit -> edit.set("/text", "sound"));
    ChangeContext before = scene.office.context(writer.core);
    scene.office.admin.remove(scene.space, "vandal");
    writer.pullFrom(scene.own);
    ChangeContext context = isAfterRemoval ? scene.office.context(writer.core) : before;
    scene.office.carry(writer.core, scene.office.admin);
    scene.office.admitAll(scene.office.admin);
    writer.pullFrom(scene.own);
    assertThat(writer.report().json()).contains("CRACKED");

    DocumentSource source =
        new DocumentSource(writer.core.documents().shared, new Address(scene.space, scene.report));
    Replay replay = new Replay(new Document(), source.keys);
    List<Hash> heads = scene.heads();
    writer.core.run(
        () -> {
          source.visit(0, (bundle, slice) -> slice != null && replay.add(slice, false));
          DocumentKey key = Objects.requireNonNull(source.keys.key(context.epoch()));
          Change edit =
              new ChangeCipher(scene.random).encrypt(key, context, scene.report, heads, plaintext);
          FormatVersion version = isOld ? FormatVersion.V0_1 : FormatVersion.CURRENT;
          BundleHeader header = new BundleHeader(version, context, null, List.of(), List.of(), 1);
          replay.add(new Slice(scene.anyId(), header, List.of(edit)), false);
        });

    assertThat(replay.merged().get("/text").orElseThrow().getAsString()).isEqualTo("sound");
    assertThat(replay.merged().conflicts())
        .hasSize(conflicts)
        .allMatch(each -> each.toString().contains("CRACKED"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsOneThatWasStillUnsealedAtTheUpgrade(boolean isSealedFirst) {
    Vandal scene = new Vandal(1);
    Tablet writer = scene.honest;
    scene.own.report().edit(edit -> edit.set("/text", "CRACKED"));
    byte[] plaintext = scene.plaintext(edit -> edit.set("/text", "sound"));
    scene.office.admin.remove(scene.space, "vandal");
    writer.pullFrom(scene.own);
    ChangeContext context = scene.office.context(writer.core);
    scene.office.carry(writer.core, scene.office.admin);
    List<Hash> heads = scene.heads();
    List<Hash> held = List.of(scene.own.core.lastOwnBundle(scene.space));
    writer.core.run(
        () -> {
          DocumentSource source =
              new DocumentSource(
                  writer.core.documents().shared, new Address(scene.space, scene.report));
          DocumentKey key = Objects.requireNonNull(source.keys.key(context.epoch()));
          Change edit =
              new ChangeCipher(scene.random).encrypt(key, context, scene.report, heads, plaintext);
          source.shared.backlog().append(edit, held, List.of());
          // Earlier releases did not count the pages.
          byte[] head = new Encoder().id(context.grant()).id(context.epoch()).toBytes();
          byte[] row = PrivateRow.OPEN_BUNDLE.key(scene.space);
          writer.disk.write(new Batch().put(Engine.Table.PRIVATE, row, head));
        });
    writer.restart();
    if (isSealedFirst) {
      writer.report().edit(edit -> edit.set("/port", "Oslo"));
    }
    scene.office.admitAll(scene.office.admin);
    scene.office.carry(scene.office.admin, writer.core);
    assertThat(writer.report().conflicts()).singleElement().asString().contains("CRACKED");

    scene.office.carry(writer.core, scene.office.admin);
    assertThat(scene.office.report(scene.office.admin).conflicts())
        .isEqualTo(writer.report().conflicts());
  }
}
