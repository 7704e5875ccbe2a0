package org.blindrelay.client.documents;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.Grant;
import org.blindrelay.access.Role;
import org.blindrelay.access.Wraps;
import org.blindrelay.client.Document;
import org.blindrelay.client.documents.attachments.Attachment;
import org.blindrelay.client.documents.changes.Blob;
import org.blindrelay.client.documents.changes.SnapshotHeader;
import org.blindrelay.format.Change;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Mutations;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Topic;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.crdt.Attachments;
import org.blindrelay.reconcile.SnapshotIndex;
import org.blindrelay.secrets.ChunkCipher;

/** The bad things that a writer can sign with its own key. */
enum Misdeed {
  DOES_NOT_DECRYPT,
  DOES_NOT_PARSE,
  DEPENDS_ON_NOTHING_THAT_EXISTS,
  DEPENDS_ON_ANOTHER_DOCUMENT,
  DEPENDS_ON_A_BUNDLE_THAT_IT_DOES_NOT_NAME,
  FOLLOWS_A_CHANGE_WITH_A_DANGLING_ONE,
  REFERS_OUTSIDE_ITS_PAST,
  COPIES_ANOTHER_AUTHORS_CHANGE,
  SEALS_A_CHANGE_THRICE,
  FORKS_ITS_CHAIN,
  NAMES_A_WRONG_EPOCH_OR_GRANT,
  WRITES_AFTER_A_DEMOTION,
  COUNTS_PAST_THE_LIMIT,
  NESTS_TO_THE_LIMIT,
  MAKES_MANY_HEADS,
  MAKES_A_DOCUMENT_WITH_AN_UNFIT_NAME,
  ATTACHES_WHAT_IS_NOT_THERE,
  PUBLISHES_A_FALSE_SNAPSHOT,
  PUBLISHES_MALFORMED_SNAPSHOTS,
  BUILDS_ON_A_SNAPSHOT,
  SIGNS_MALFORMED_ACCESS_RECORDS,
  NAMES_WRAPS_THAT_NOBODY_HAS,
  ACTS_AS_AN_ADMINISTRATOR,
  WRITES_UNDER_A_KEY_THAT_NOBODY_HAS;

  void commit(Vandal v) {
    List<Hash> heads = v.heads().subList(0, Math.min(v.heads().size(), 32));
    ChangeContext as = v.context;
    switch (this) {
      case DOES_NOT_DECRYPT -> {
        for (int length : new int[] {0, 15, 16, 40}) {
          v.bundle(new Change(as, v.report, heads, v.noise(12), v.noise(length)));
        }
      }
      case DOES_NOT_PARSE -> {
        for (int i = 0; i < 10; i++) {
          v.bundle(v.change(heads, Mutations.of(v.plaintext(Misdeed::touchEverything), v.random)));
        }
      }
      case DEPENDS_ON_NOTHING_THAT_EXISTS -> v.bundle(v.change(List.of(v.anyId()), v.tally()));
      case DEPENDS_ON_ANOTHER_DOCUMENT -> {
        Change elsewhere = v.change(as, v.topic("other"), heads, v.tally());
        v.bundle(elsewhere, v.change(List.of(elsewhere.id()), v.tally()));
      }
      case DEPENDS_ON_A_BUNDLE_THAT_IT_DOES_NOT_NAME -> {
        Change hidden = v.change(heads, v.tally());
        v.bundle(v.change(List.of(hidden.id()), v.tally()));
        v.bundle(hidden);
      }
      case FOLLOWS_A_CHANGE_WITH_A_DANGLING_ONE -> {
        Change sound = v.change(heads, v.tally());
        v.bundle(sound, v.change(List.of(sound.id(), v.anyId()), v.tally()));
      }
      case REFERS_OUTSIDE_ITS_PAST ->
          v.bundle(v.change(List.of(), v.plaintext(Misdeed::touchEverything)));
      case COPIES_ANOTHER_AUTHORS_CHANGE -> {
        Change theirs = v.honest.bundles().get(0).changes().get(0);
        v.bundle(
            new Change(as, v.report, theirs.dependencies(), theirs.nonce(), theirs.ciphertext()));
      }
      case SEALS_A_CHANGE_THRICE -> {
        Change change = v.change(heads, v.tally());
        v.bundle(v.bundle(change, change).id(), List.of(), change);
      }
      case FORKS_ITS_CHAIN -> {
        Hash theirs = v.own.bundles().get(0).id();
        Hash mine = v.bundle(v.change(heads, v.tally())).id();
        for (Hash previous : List.of(mine, mine, theirs, v.space)) {
          v.bundle(
              previous,
              List.of(as.grant()),
              v.change(heads, v.plaintext(Misdeed::touchEverything)));
        }
      }
      case NAMES_A_WRONG_EPOCH_OR_GRANT -> {
        for (Hash wrong : List.of(v.space, as.grant(), v.own.bundles().get(0).id(), v.anyId())) {
          v.bundle(
              v.change(
                  ChangeContext.of(v.space, as.author(), wrong, as.epoch()),
                  v.report,
                  heads,
                  v.tally()));
          v.bundle(
              v.change(
                  ChangeContext.of(v.space, as.author(), as.grant(), wrong),
                  v.report,
                  heads,
                  v.tally()));
        }
      }
      case WRITES_AFTER_A_DEMOTION -> {
        PublicKey reader = v.demoted.core.identity().id();
        for (AccessRecord grant :
            v.own.core.verifiedStore().access(v.space).rights().allGrants(reader)) {
          v.bundle(
              v.change(
                  ChangeContext.of(v.space, reader, grant.id(), as.epoch()),
                  v.report,
                  heads,
                  v.tally()));
        }
      }
      case COUNTS_PAST_THE_LIMIT -> {
        byte[] most = new Encoder().u8(0x12).string("big").u8(3).string("9".repeat(480)).toBytes();
        v.bundle(v.change(heads, most), v.change(heads, most), v.change(List.of(), most));
      }
      case NESTS_TO_THE_LIMIT -> {
        for (int steps : new int[] {Json.MAX_DEPTH - 1, Json.MAX_DEPTH, 50_000}) {
          Encoder setMap = new Encoder().u8(0x30).varint(steps);
          for (int i = 0; i < steps; i++) {
            setMap.varint(0).string("k");
          }
          v.bundle(v.change(heads, setMap.u8(6).toBytes()));
        }
      }
      case MAKES_MANY_HEADS -> {
        byte[] tally = v.tally();
        for (int bundles = 0; bundles < 3; bundles++) {
          v.bundle(
              Stream.generate(() -> v.change(List.of(), tally)).limit(400).toArray(Change[]::new));
        }
      }
      case MAKES_A_DOCUMENT_WITH_AN_UNFIT_NAME -> {
        for (String name : List.of("", "\u001b[2J", "x".repeat(5000))) {
          v.bundle(
              v.change(
                  as, v.topic(name), List.of(), new Encoder().u8(0x8b).string(name).toBytes()));
        }
      }
      case ATTACHES_WHAT_IS_NOT_THERE -> {
        for (long bytes : new long[] {0, 1, Document.MAX_ATTACHMENT_BYTES, Long.MAX_VALUE}) {
          byte[] file =
              new Attachment(ChunkCipher.generate(v.random), new Blob(bytes, List.of(v.anyId())))
                  .encode();
          v.bundle(
              v.change(
                  v.heads().subList(0, 1),
                  v.plaintext(edit -> Attachments.attach(edit, "file" + bytes, file))));
        }
        v.bundle(
            v.change(heads, v.plaintext(edit -> Attachments.attach(edit, "junk", v.noise(9)))));
      }
      case PUBLISHES_A_FALSE_SNAPSHOT -> {
        SnapshotHeader truth = v.snapshot(part -> {});
        for (long count : new long[] {0, Integer.MAX_VALUE}) {
          SnapshotHeader lie =
              new SnapshotHeader(
                  truth.document(),
                  truth.epoch(),
                  truth.access(),
                  truth.frontier(),
                  count,
                  truth.changeCount(),
                  truth.manifestName(),
                  truth.manifest());
          v.snapshotHeader(SnapshotIndex.topicOf(v.report), lie.needs(), lie.encode(Hash.ZERO));
        }
      }
      case PUBLISHES_MALFORMED_SNAPSHOTS -> {
        SnapshotHeader truth = v.snapshot(part -> {});
        for (Topic topic : List.of(v.report, SnapshotIndex.topicOf(v.report))) {
          v.snapshotHeader(topic, truth.needs(), new byte[0]);
          v.snapshotHeader(topic, truth.needs(), Mutations.of(truth.encode(Hash.ZERO), v.random));
        }
        v.bundle(v.change(as, SnapshotIndex.topicOf(v.report), List.of(), v.tally()));
      }
      case BUILDS_ON_A_SNAPSHOT -> {
        Hash snapshot = v.snapshotHeader(v.report, List.of(), new byte[0]).id();
        v.bundle(null, List.of(snapshot), v.change(heads, v.tally()));
      }
      case SIGNS_MALFORMED_ACCESS_RECORDS -> {
        Wraps junk = Wraps.of(Map.of(v.honest.core.identity().id(), v.noise(80)));
        List<Hash> epochs = List.of(as.epoch(), as.epoch(), v.space);
        for (Action action :
            List.of(new Action.Request(epochs, Hash.ZERO), new Action.Repair(epochs, as.grant()))) {
          Statement sound = v.record(action, junk);
          for (int i = 0; i < 5; i++) {
            byte[] payload = Mutations.of(sound.payload(), v.random);
            v.publish(
                Statement.access(v.space, v.own.core.signer(), sound.needs(), List.of(), payload));
          }
        }
      }
      case NAMES_WRAPS_THAT_NOBODY_HAS -> {
        Statement sound =
            v.record(new Action.Repair(List.of(as.epoch()), as.grant()), Wraps.of(Map.of()));
        Statement record =
            v.publish(
                Statement.access(
                    v.space,
                    v.own.core.signer(),
                    sound.needs(),
                    List.of(v.anyId()),
                    sound.payload()));
        v.bundle(null, List.of(record.id()), v.change(heads, v.tally()));
      }
      case ACTS_AS_AN_ADMINISTRATOR -> {
        PublicKey victim = v.honest.core.identity().id();
        Grant promotion = new Grant(v.own.core.identity().keys(), Role.ADMIN);
        v.record(new Action.Remove(victim, List.of(), List.of(), true), Wraps.of(Map.of()));
        v.record(
            new Action.Add(List.of(as.epoch()), List.of(promotion), new byte[0]),
            Wraps.of(Map.of()));
      }
      case WRITES_UNDER_A_KEY_THAT_NOBODY_HAS -> {
        Wraps junk = Wraps.of(Map.of(v.honest.core.identity().id(), new byte[80]));
        Hash epoch =
            v.record(new Action.Rotate(v.anyId(), List.of(as.epoch()), v.noise(9)), junk).id();
        Change locked =
            v.change(
                ChangeContext.of(v.space, as.author(), as.grant(), epoch),
                v.report,
                heads,
                v.tally());
        v.bundle(v.bundle(locked).id(), List.of(), v.change(List.of(locked.id()), v.tally()));
      }
    }
  }

  /** Edits whichever of the report's first fields still have their type. */
  static void touchEverything(Transaction edit) {
    if (edit.get("/text")
        .filter(v -> v.isJsonPrimitive() && v.getAsJsonPrimitive().isString())
        .isPresent()) {
      edit.splice("/text", 0, Math.min(1, edit.length("/text")), "ab");
    }
    if (edit.get("/list").filter(v -> v.isJsonArray()).isPresent()) {
      edit.insert("/list", 0, Json.parse("{\"k\": 7}"));
      edit.move("/list", 0, edit.length("/list") - 1);
    }
    edit.set("/field", "value");
  }
}
