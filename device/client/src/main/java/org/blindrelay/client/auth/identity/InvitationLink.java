package org.blindrelay.client.auth.identity;

import static java.util.stream.Collectors.toList;
import static org.blindrelay.format.FormatException.check;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Stream;
import org.blindrelay.access.Organization;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Verifier;
import org.blindrelay.reconcile.JoinWire;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.secrets.DeviceSecrets;
import org.blindrelay.transport.Addresses;
import org.blindrelay.transport.ClusterMapJson;
import org.blindrelay.wire.JoinRequest;
import org.jspecify.annotations.Nullable;

/**
 * All that a new device needs in order to ask to join. It is a secret: whoever has it can join,
 * once. Administrators keep only its {@link #id} and its {@link #letterKey}, and cannot use it.
 */
public final class InvitationLink {
  public static final String PREFIX = "blindrelay://join/";

  private static final int VERSION = 1;
  private static final int MAX_NODES = 3;
  private static final int MAX_SEEDS = 2;
  private static final int MAX_CHARS = 8192;

  public final Organization organization;
  public final PublicKey cluster;
  public final List<String> addresses;
  public final String device;
  private final ContentKey secret;
  private final Signer signer;
  private final byte[] maker;
  private final byte[] makerSignature;

  private InvitationLink(byte[] terms, byte[] maker, Function<Hash, byte[]> signing) {
    Decoder in = new Decoder(terms);
    secret = ContentKey.fromSecret(in.raw(ContentKey.BYTES));
    organization = Organization.decode(in);
    cluster = in.publicKey();
    addresses = new ArrayList<>();
    for (int left = in.varint(MAX_NODES + MAX_SEEDS); left > 0; left--) {
      addresses.add(in.string());
    }
    device = in.string();
    in.finish();
    signer = new DeviceSecrets(secret).signer();
    this.maker = maker;
    makerSignature = signing.apply(JoinWire.signedByMaker(id(), termsHash()));
  }

  /** Makes a new one, which names a few of the cluster's addresses. */
  public static InvitationLink make(
      Identity maker, Organization organization, ClusterMap map, String device, Random random) {
    List<String> nodes = new ArrayList<>();
    map.nodes().stream()
        .filter(node -> !node.state().isGone())
        .forEach(node -> nodes.add(node.address()));
    Collections.shuffle(nodes, random);
    List<String> addresses =
        Stream.concat(nodes.stream().limit(MAX_NODES), map.seeds().stream().limit(MAX_SEEDS))
            .distinct()
            .collect(toList());
    byte[] terms =
        terms(ContentKey.generate(random), organization, map.cluster(), addresses, device);
    return new InvitationLink(terms, maker.credential().encode(), maker.signer()::sign);
  }

  /** Whether a text is meant as one, and not as an invite, which is JSON. */
  public static boolean isIn(String text) {
    return bodyOf(text) != null;
  }

  /** Drops what mail and editors add: folds, quotes, brackets and invisible marks. */
  private static @Nullable String bodyOf(String text) {
    String bare = text.length() > MAX_CHARS ? "" : text.replaceAll("[^A-Za-z0-9_:/\\{\\-]", "");
    return bare.replaceFirst("^B", "b").startsWith(PREFIX)
        ? bare.substring(PREFIX.length()).replaceAll("[:/\\{]", "")
        : null;
  }

  /**
   * Reads one, and checks that an administrator of the organization that it names signed it all.
   */
  public static InvitationLink parse(String text) {
    String body = bodyOf(text);
    if (body == null) {
      throw new FormatException("that is no invitation. One starts with " + PREFIX);
    }
    try {
      Decoder in = new Decoder(Base64.getUrlDecoder().decode(body));
      check(in.u8() == VERSION, "it is of a later release");
      byte[] terms = in.bytes();
      byte[] maker = in.bytes();
      byte[] signature = in.raw(PublicKey.SIGNATURE_BYTES);
      in.finish();
      InvitationLink link = new InvitationLink(terms, maker, digest -> signature);
      JoinWire.maker(link.heading().build(), link.organization, new Verifier());
      link.addresses.forEach(Addresses::parse);
      check(
          !link.addresses.isEmpty()
              && Names.isFit(link.device)
              && Names.isFit(link.organization.name()),
          "it lacks a name or an address");
      return link;
    } catch (BlindrelayException | IllegalArgumentException e) {
      throw new FormatException(
          "the invitation was cut short or changed, or is for a later release. Copy all of its link again.",
          e);
    }
  }

  private static byte[] terms(
      ContentKey secret,
      Organization organization,
      PublicKey cluster,
      List<String> addresses,
      String device) {
    Encoder out = organization.encode(new Encoder().raw(secret.exportSecret())).id(cluster);
    out.varint(addresses.size());
    addresses.forEach(out::string);
    return out.string(device).toBytes();
  }

  private byte[] terms() {
    return terms(secret, organization, cluster, addresses, device);
  }

  /** The secret in it hides the names. */
  private Hash termsHash() {
    return Domain.ENROLMENT.begin().string("invitation's terms").raw(terms()).hash();
  }

  public String text() {
    Encoder out = new Encoder().u8(VERSION).bytes(terms()).bytes(maker).raw(makerSignature);
    return PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(out.toBytes());
  }

  public PublicKey id() {
    return signer.publicKey();
  }

  /** Seals the request and its answer. */
  public ContentKey letterKey() {
    return secret.subkey("join letters");
  }

  private JoinRequest.Builder heading() {
    return JoinRequest.newBuilder()
        .setInvitation(Wire.bytes(id()))
        .setTerms(Wire.bytes(termsHash()))
        .setMakerCredential(Wire.bytes(maker))
        .setMakerSignature(Wire.bytes(makerSignature));
  }

  /** It is the same each time, so a device that was restarted finds its answer. */
  public JoinRequest requestOf(Identity self) {
    String json = new EnrolmentRequest(self.name(), self.keys()).toJson(self.signer());
    Random random = self.secrets().randomFor(new Encoder().id(id()).string(json).toBytes());
    ByteString sealed = new JoinLetters(letterKey()).sealRequest(json, random);
    return heading()
        .setSealed(sealed)
        .setSignature(Wire.bytes(signer.sign(JoinWire.signedByInvitation(sealed))))
        .build();
  }

  /** Whether an invite is from the organization and for the cluster that this names. */
  public boolean pins(Invite invite) {
    return invite.organization().toJson().equals(organization.toJson())
        && ClusterMapJson.parse(invite.clusterJson()).cluster().equals(cluster);
  }
}
