package org.blindrelay.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.BundleBuilder;
import org.blindrelay.format.Change;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Topic;
import org.blindrelay.format.Verifier;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private final Scene scene = new Scene();
  private final Statement first = scene.founding;
  private final Statement writer = scene.add("ann", first, "writer", Role.WRITER);
  private final Statement reader = scene.add("ann", first, "reader", Role.READER, writer);
  private final Statement removal = scene.remove("ann", first, "writer", reader);
  private final SpaceAccess access = scene.load(scene.records);
  private final Verifier verifier = new Verifier();

  @Test
  void aBundleNeedsItsAuthorsOwnGrantToWriteAndARealEpoch() {
    access.check(bundle("writer", writer, first), verifier); // Removed, so held, but admissible.
    assertRefused(bundle("reader", reader, first), "was not made writer");
    assertRefused(bundle("reader", writer, first), "was not made writer");
    assertRefused(bundle("writer", writer, removal), "epoch");
  }

  @Test
  void onlyAdministratorsGrantAndRemove() {
    assertRefused(scene.add("writer", writer, "friend", Role.READER), "was not made admin");
    assertRefused(scene.remove("reader", first, "ann"), "was not made admin");
  }

  @Test
  void nobodyChangesTheRoleOfTheRecoveryKey() {
    assertRefused(scene.remove("ann", first, "root"), "recovery key");
    assertRefused(scene.add("ann", first, "root", Role.READER), "recovery key");
  }

  @Test
  void onlyAnAdministratorOfTheOrganizationFoundsASpace() {
    for (Statement founding :
        List.of(
            scene.found("bob", scene.credential("bob", false)),
            scene.found("bob", scene.credential("ann", true)))) {
      SpaceAccess empty = new SpaceAccess(scene.organization, founding.id());
      assertThatThrownBy(() -> empty.check(founding, verifier)).hasMessageContaining("found");
    }
  }

  @Test
  void aCredentialMustDescendFromTheRecoveryKeyThroughAdministrators() {
    Organization organization = Organization.fromJson(scene.organization.toJson());
    byte[] good = issuedToBob("ann", scene.credential("ann", true));
    assertThat(organization.authenticate(good, verifier)).isEqualTo(scene.id("bob"));
    List<byte[]> bad = new ArrayList<>();
    bad.add(issuedToBob("ann", scene.credential("ann", false)));
    bad.add(issuedToBob("eve", scene.credential("ann", true)));
    for (int i = 0; i < good.length; i++) {
      bad.add(good.clone());
      bad.get(bad.size() - 1)[i] ^= 1;
    }
    for (byte[] credential : bad) {
      assertThatThrownBy(() -> organization.authenticate(credential, verifier))
          .isInstanceOf(FormatException.class);
    }
  }

  @Test
  void aMangledRecordIsRefusedOrHarmless() {
    Random random = new Random(3);
    int refused = 0;
    for (int round = 0; round < 2000; round++) {
      Statement original = scene.records.get(1 + random.nextInt(3));
      byte[] payload = original.payload();
      payload[random.nextInt(payload.length)] = (byte) random.nextInt(round % 2 == 0 ? 9 : 256);
      Statement mangled =
          Statement.access(first.id(), scene.signer("ann"), original.needs(), List.of(), payload);
      SpaceAccess copy = scene.load(scene.records);
      try {
        copy.check(mangled, verifier);
      } catch (FormatException e) {
        refused++;
        continue;
      }
      copy.add(mangled);
      assertThat(copy.isMember(scene.id("root"))).isTrue();
    }
    assertThat(refused).isPositive();
  }

  @Test
  void eachOfManyDevicesFindsItsWrapInAFewKilobytes() {
    Random random = new Random(5);
    Map<PublicKey, byte[]> wraps = new HashMap<>();
    for (int i = 0; i < 40_000; i++) {
      byte[] wrap = new byte[80];
      random.nextBytes(wrap);
      wraps.put(PublicKey.fromBytes(Arrays.copyOf(wrap, 32)), wrap);
    }
    Wraps layout = Wraps.of(wraps);
    Map<Hash, Part> parts = new HashMap<>();
    layout.parts().forEach(part -> parts.put(part.id(), part));
    Action rotate = new Action.Rotate(Hash.ZERO, List.of(first.id()), Scene.NOTHING);
    Statement epoch =
        AccessRecord.sign(first.id(), scene.signer("ann"), first.id(), List.of(), rotate, layout);
    AccessRecord record = new AccessRecord(epoch);
    wraps.forEach(
        (device, wrap) -> {
          Map<Hash, Part> fetched = new HashMap<>();
          int bytes = epoch.encoded().length;
          for (List<Hash> next = SpaceAccess.partsFor(device, epoch); !next.isEmpty(); ) {
            Part part = parts.get(next.get(0));
            fetched.put(part.id(), part);
            bytes += part.encoded().length;
            next = SpaceAccess.childrenFor(device, part);
          }
          assertThat(record.wrapFor(device, fetched::get)).isEqualTo(wrap);
          assertThat(bytes).isLessThan(6500);
        });
    assertThat(record.wrapFor(scene.id("stranger"), parts::get)).isNull();
  }

  private byte[] issuedToBob(String issuer, Credential chain) {
    return chain.issue(scene.signer(issuer), scene.id("root"), scene.id("bob"), false).encode();
  }

  private Bundle bundle(String author, Statement grant, Statement epoch) {
    ChangeContext context = ChangeContext.of(first.id(), scene.id(author), grant.id(), epoch.id());
    Topic document = Topic.fromBytes(Arrays.copyOf(first.id().toBytes(), Topic.BYTES));
    BundleBuilder builder = new BundleBuilder(context, null);
    Change change = new Change(context, document, List.of(), new byte[12], Scene.NOTHING);
    builder.add(change, List.of(), List.of());
    return builder.seal(scene.signer(author));
  }

  private void assertRefused(Item item, String reason) {
    assertThatThrownBy(() -> access.check(item, verifier))
        .isInstanceOf(FormatException.class)
        .hasMessageContaining(reason);
  }
}
