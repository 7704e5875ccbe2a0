package org.blindrelay.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.blindrelay.access.RevocationEntry.Content;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.access.RevocationEntry.Reinstate;
import org.blindrelay.access.RevocationEntry.Revoke;
import org.blindrelay.access.RevocationEntry.Vouch;
import org.blindrelay.format.Domain;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Verifier;
import org.junit.jupiter.api.Test;

class RevocationListTest {
  private record Holder(Signer signer, Credential credential) {
    PublicKey id() {
      return signer.publicKey();
    }
  }

  private final Random random = new Random(1);
  private final Holder root = new Holder(Signer.generate(random), Credential.OF_RECOVERY_KEY);
  private final Organization organization =
      new Organization("", new DeviceKeys(root.id(), Hash.ZERO), Hash.ZERO);
  private final Holder founder = issue(root, Signer.generate(random), true);
  private final Holder deputy = issue(founder, Signer.generate(random), true);
  private final Holder tablet = issue(founder, Signer.generate(random), false);

  @Test
  void twoAdministratorsWhoRevokeEachOtherAtOnceAreBothOutUntilOneIsReinstated() {
    RevocationEntry ofFounder = revoke(deputy, founder, certificate(deputy, true));
    RevocationList list = list(ofFounder, revoke(founder, deputy));
    assertThat(isOut(list, founder) && isOut(list, deputy)).isTrue();

    list = list.with(List.of(sign(root, new Reinstate(founder.id(), List.of(ofFounder.id())))));
    assertThat(isOut(list, founder) || isOut(list, tablet)).isFalse();
    assertThat(isOut(list, deputy)).isTrue();
  }

  @Test
  void anAnswerThatComesAfterwardsIsLateAndDoesNothing() {
    RevocationList list = list(revoke(founder, deputy));
    list = list.with(List.of(list.judged(revoke(deputy, founder))));
    assertThat(isOut(list, founder) || list.withholdsKeysFrom(founder.id())).isFalse();
  }

  @Test
  void lateRevocationsOfOthersWithholdKeysUntilDismissed() {
    RevocationList list = list(revoke(founder, deputy));
    list = list.with(List.of(list.judged(revoke(deputy, tablet))));
    assertThat(isOut(list, tablet)).isFalse();
    assertThat(list.withholdsKeysFrom(tablet.id())).isTrue();

    RevocationEntry dismissal = sign(founder, new Vouch(list.term(deputy.id())));
    assertThat(list.with(List.of(dismissal)).withholdsKeysFrom(tablet.id())).isFalse();
  }

  @Test
  void aKeptDeviceCannotBePromotedByItsRevokedEnroller() {
    RevocationList list = list(revoke(root, founder, certificate(tablet, false)));
    assertThat(isOut(list, tablet)).isFalse();
    assertThat(isOut(list, issue(founder, tablet.signer, true))).isTrue();
    assertThat(isOut(list, issue(deputy, Signer.generate(random), false))).isTrue();
  }

  @Test
  void aRevokedAdministratorCannotVouchForItsOwnSpace() {
    Hash space = someId(0);
    RevocationList list = list(sign(deputy, new Vouch(space)), revoke(founder, deputy));
    assertThat(list.sponsors(space, deputy.credential)).isEmpty();
    list = list.with(List.of(sign(founder, new Vouch(space))));
    assertThat(list.sponsors(space, deputy.credential)).containsExactly(founder.id());
  }

  @Test
  void noSubsetOfALongRevocationCutsWhatItKeeps() {
    List<Hash> kept = new ArrayList<>();
    for (int i = 0; i < 40_000; i++) {
      kept.add(someId(i));
    }
    kept.add(certificate(tablet, false));
    List<RevocationEntry> parts = new ArrayList<>();
    Revoke.keeping(founder.id(), Erase.NO, kept).forEach(part -> parts.add(sign(root, part)));
    assertThat(parts).hasSize(10).noneMatch(part -> isOut(list(part), tablet));

    RevocationList whole = list().with(parts);
    assertThat(isOut(whole, deputy)).isTrue();
    Collections.shuffle(parts, random);
    assertThat(list().with(parts).hash()).isEqualTo(whole.hash());
  }

  @Test
  void onlyThoseWithTheRightCanSign() {
    assertThatThrownBy(() -> revoke(tablet, deputy)).hasMessageContaining("only an administrator");
    assertThatThrownBy(() -> revoke(founder, root)).hasMessageContaining("cannot be revoked");
    assertThatThrownBy(() -> sign(founder, new Reinstate(tablet.id(), List.of())))
        .hasMessageContaining("only the recovery key");
    RevocationEntry forged = revoke(new Holder(tablet.signer, founder.credential), deputy);
    assertThatThrownBy(() -> forged.verify(organization, new Verifier()))
        .hasMessageContaining("bad signature");
  }

  @Test
  void noChangedBitButTheLateMarkGoesUnnoticed() {
    byte[] encoded = revoke(deputy, tablet, someId(1)).encoded();
    for (int bit = 1; bit < 8 * encoded.length; bit += 3) {
      byte[] changed = encoded.clone();
      changed[bit / 8] ^= (byte) (1 << (bit % 8));
      assertThatThrownBy(
              () -> new RevocationEntry(organization, changed).verify(organization, new Verifier()))
          .isInstanceOf(FormatException.class);
    }
  }

  private Holder issue(Holder by, Signer to, boolean administrator) {
    return new Holder(to, by.credential.issue(by.signer, root.id(), to.publicKey(), administrator));
  }

  private Hash certificate(Holder holder, boolean administrator) {
    return Credential.certificateId(root.id(), holder.id(), administrator);
  }

  private RevocationEntry revoke(Holder by, Holder target, Hash... kept) {
    return sign(by, Revoke.keeping(target.id(), Erase.NO, List.of(kept)).get(0));
  }

  private RevocationEntry sign(Holder by, Content content) {
    return RevocationEntry.sign(organization, by.signer, by.credential, 0, content);
  }

  private RevocationList list(RevocationEntry... entries) {
    return new RevocationList(organization).with(List.of(entries));
  }

  private static boolean isOut(RevocationList list, Holder holder) {
    return list.shutOutBy(holder.credential) != null;
  }

  private static Hash someId(int number) {
    return Domain.PART.begin().varint(number).hash();
  }
}
