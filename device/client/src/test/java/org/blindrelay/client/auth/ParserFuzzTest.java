package org.blindrelay.client.auth;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.blindrelay.access.Action;
import org.blindrelay.access.Credential;
import org.blindrelay.access.Organization;
import org.blindrelay.access.Role;
import org.blindrelay.client.auth.identity.EnrolmentRequest;
import org.blindrelay.client.auth.identity.RecoveryKit;
import org.blindrelay.client.auth.keys.Wrapping;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.MapCodec;
import org.blindrelay.format.Mutations;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Verifier;
import org.blindrelay.merge.Json;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.secrets.DeviceSecrets;
import org.blindrelay.secrets.KeyLock;
import org.blindrelay.secrets.KeyWrapper;
import org.blindrelay.store.Batch;
import org.blindrelay.store.MemoryEngine;
import org.blindrelay.transport.ClusterMapJson;
import org.junit.jupiter.api.Test;

/** Whatever a person or a member supplies, only a {@link BlindrelayException} may come back. */
class ParserFuzzTest {
  private static final int ROUNDS = 1000;

  private final Office office = new Office(1);
  private final Core admin = office.admin;
  private final Hash space = office.space;

  @Test
  void theFilesThatPeopleCarry() {
    Core device = Core.request(new MemoryEngine(), office.fork(), 1, "tablet");
    String request = device.enrolmentRequest();

    Mutations.fuzz(admin.organization().toJson(), ROUNDS, Organization::fromJson);
    Mutations.fuzz(request, ROUNDS, EnrolmentRequest::fromJson);
    Mutations.fuzz(admin.enroll(request), ROUNDS, device::join);
    String kit = admin.with(parts -> parts.administration.exportRecoveryKey());
    Mutations.fuzz(kit, ROUNDS, RecoveryKit::fromJson);
  }

  @Test
  void theClusterMap() {
    Random random = new Random(1);
    Signer operator = Signer.generate(random);
    List<ClusterMap.Node> nodes = new ArrayList<>();
    for (int node = 0; node < 4; node++) {
      PublicKey key = Signer.generate(random).publicKey();
      nodes.add(new ClusterMap.Node("sea.example:7", "a", key, space).endorsed(operator, node, 1));
    }
    List<ClusterMap.Partition> partitions = List.of(new ClusterMap.Partition(1, List.of(0, 1, 2)));
    ClusterMap map =
        new ClusterMap(operator.publicKey(), nodes, partitions).edit().startMove(0, 1, 3).build();

    Mutations.fuzz(MapCodec.encode(map), ROUNDS, bytes -> MapCodec.apply(map, bytes));
    Mutations.fuzz(
        ClusterMapJson.print(map), ROUNDS, json -> ClusterMapJson.parse(json).partitionOf(space));
  }

  @Test
  void jsonValues() {
    Mutations.fuzz(
        "{\"a\": [1, -2.5e3, \"\\u00e9\"], \"b\": {\"c\": null}}",
        ROUNDS,
        json -> Json.print(Json.parse(json)));
  }

  @Test
  void credentialsDirectoryEntriesAndTheKeyFile() {
    byte[] credential = admin.credential();
    Verifier verifier = new Verifier();
    Mutations.fuzz(credential, ROUNDS, bytes -> admin.organization().authenticate(bytes, verifier));

    DirectoryEntry entry =
        new DirectoryEntry("a", admin.identity().keys(), Credential.decode(credential), false);
    Mutations.fuzz(
        entry.encode(new Encoder()).toBytes(),
        ROUNDS,
        bytes -> DirectoryEntry.decode(new Decoder(bytes)));

    KeyLock lock = KeyLock.ofKey(new byte[ContentKey.BYTES]);
    Mutations.fuzz(
        lock.lock(List.of(ContentKey.generate(office.random)), office.random),
        ROUNDS,
        lock::unlock);
  }

  @Test
  void everyKindOfAccessRecordSignedByAnAdministrator() {
    Core member = office.member("member", Role.WRITER);
    Core leaver = office.member("leaver", Role.WRITER);
    office.write(leaver, "held");
    admin.remove(space, "leaver");
    office.carry(leaver, admin);
    office.admitAll(admin);
    for (Action action :
        List.of(
            new Action.Request(List.of(space), admin.identity().keys().encryptionKey()),
            new Action.Repair(List.of(space), space),
            new Action.Level(FormatLevel.NEWEST),
            new Action.Note(List.of(space), new byte[40]))) {
      admin.with(parts -> parts.recorder.record(space, action, Wrapping.NONE, new Batch()));
    }
    office.carry(admin, member);

    for (Item item : Office.items(admin, space)) {
      if (item instanceof Statement record) {
        Mutations.fuzz(
            record.payload(),
            40,
            payload -> {
              Hash in = record.needs().isEmpty() ? Hash.ZERO : space;
              Item mutant =
                  Statement.access(in, admin.signer(), record.needs(), List.of(), payload);
              member.run(
                  () ->
                      member
                          .verifiedStore()
                          .add(member.verifiedStore().verifier().verify(mutant), new Batch()));
            });
      }
    }

    member.afterDownload();
    office.carry(member, admin);
    assertThat(office.memberNames(member)).isEqualTo(office.memberNames(admin));
    assertThat(office.fields(member)).isEqualTo(office.fields(admin));
  }

  @Test
  void aMutatedWrapOpensNothing() {
    DeviceSecrets device = admin.identity().secrets();
    KeyWrapper wrapper = new KeyWrapper();
    List<ContentKey> keys = List.of(ContentKey.generate(office.random));
    byte[] wrap =
        requireNonNull(wrapper.wrap(keys, device.encryptionKey(), new byte[0], office.random));

    for (int round = 0; round < 300; round++) {
      byte[] mutant = round < 100 ? new byte[round] : Mutations.of(wrap, office.random);
      assertThat(wrapper.unwrap(mutant, device, new byte[0]))
          .hasSize(Arrays.equals(mutant, wrap) ? 1 : 0);
    }
  }
}
