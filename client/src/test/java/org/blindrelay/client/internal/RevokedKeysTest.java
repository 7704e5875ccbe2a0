package org.blindrelay.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.access.RevocationList;
import org.blindrelay.access.Role;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.store.Batch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What members do about a revocation that no administrator has yet carried out. */
class RevokedKeysTest {
  private final Office office = new Office(5);
  private final Core admin = office.admin;

  /** With 70, the wraps lie in sheets, of which a member has only its own. */
  @ParameterizedTest
  @ValueSource(ints = {0, 70})
  void informedWritersKeepEveryNewKeyFromItEvenIfItGetsAllTheBytes(int crowd) {
    Map<String, Role> readers = new HashMap<>();
    for (int i = 0; i < crowd; i++) {
      readers.put(office.enrol("reader-" + i).identity().name(), Role.READER);
    }
    admin.grant(office.space, readers);
    Core lost = office.member("lost", Role.WRITER);
    Core anna = office.member("anna", Role.WRITER);
    Core ben = office.member("ben", Role.WRITER);
    office.settle(admin, lost, anna, ben);
    admin.with(parts -> parts.revoker().revoke("lost", Erase.NO));
    inform(anna);
    inform(ben);

    for (int round = 0; round < 3; round++) {
      for (Core writer : List.of(anna, ben)) {
        office.write(writer, writer.identity().name() + round);
        office.carry(writer, lost);
        office.carry(lost, writer);
        office.carry(writer, lost);
        assertThat(office.hasKey(lost, office.context(writer).epoch())).isFalse();
        office.settle(anna, ben);
      }
    }
    assertThat(office.fields(ben)).hasSize(6);
    assertThat(ben.holdings().access(office.space).epochs()).hasSizeBetween(2, crowd == 0 ? 2 : 3);
  }

  @Test
  void aKeyThatAnUninformedMemberPassesOnIsGivenUp() {
    Core lost = office.member("lost", Role.WRITER);
    Core anna = office.member("anna", Role.WRITER);
    Core uninformed = office.member("ben", Role.READER);
    office.settle(admin, lost, anna, uninformed);
    admin.with(parts -> parts.revoker().revoke("lost", Erase.NO));
    inform(anna);
    office.write(anna, "first");
    Hash first = office.context(anna).epoch();
    office.carry(anna, uninformed);
    office.settle(uninformed, lost);
    assertThat(office.hasKey(lost, first)).isTrue();

    office.carry(uninformed, anna);
    Hash second = office.context(anna).epoch();
    office.carry(anna, lost);
    assertThat(office.hasKey(lost, second)).isFalse();
  }

  @Test
  void aRevocationThatOnlyTheDirectoryHasIsListedWithoutTheSpacesFoundedSince() {
    Core thief = office.administrator("thief");
    Hash earlier = thief.createSpace("earlier");
    Office.deliver(thief, Office.items(thief, earlier), admin);
    PublicKey id = thief.identity().id();
    for (Hash space : List.of(admin.organization().directory(), office.space, earlier)) {
      admin.remove(space, "thief");
    }
    DirectoryEntry revoked = new DirectoryEntry("thief", thief.identity().keys(), null, true);
    admin.run(
        () ->
            admin.workspace().engine.write(admin.workspace().directory.put(revoked, new Batch())));
    Hash later = thief.createSpace("later");
    Office.deliver(thief, Office.items(thief, later), admin);

    admin.run(() -> admin.removals().listRevokedInDirectory());
    admin.run(() -> admin.removals().listRevokedInDirectory());
    RevocationList list = admin.with(parts -> parts.revocations.list());
    assertThat(list.entries()).hasSize(1);
    assertThat(list.isRevoked(id)).isTrue();
    assertThat(admin.<Boolean>with(parts -> parts.trust.doubts(earlier))).isFalse();
    assertThat(admin.<Boolean>with(parts -> parts.trust.doubts(later))).isTrue();
  }

  @Test
  void aHostCannotHaveWorkErasedOnTheWordOfAKnownThief() {
    Core tablet = office.member("tablet", Role.WRITER);
    Core thief = office.administrator("thief");
    office.write(tablet, "unsent");
    admin.with(parts -> parts.revoker().revoke("thief", Erase.NO));
    inform(tablet);
    thief.with(parts -> parts.revoker().revoke("tablet", Erase.ALWAYS));
    List<RevocationEntry> thiefs = thief.with(parts -> parts.revocations.list().entries());
    tablet.run(() -> tablet.revocations().take(thiefs));

    assertThat(tablet.<List<String>>with(parts -> parts.erasure().obeyRemovals())).isEmpty();
    assertThat(office.fields(tablet)).containsExactly("unsent");
  }

  private void inform(Core device) {
    List<RevocationEntry> entries = admin.with(parts -> parts.revocations.list().entries());
    device.run(() -> device.revocations().queue(entries));
    device.afterDownload();
  }
}
