package org.blindrelay.reconcile;

import static org.blindrelay.format.FormatException.check;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.List;
import org.blindrelay.access.Organization;
import org.blindrelay.access.RevocationList;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Verifier;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Hello;
import org.blindrelay.wire.Place;
import org.blindrelay.wire.Put;
import org.blindrelay.wire.Revocations;

/**
 * What a device signs so that a courier with no keys can upload for it: a pass, which opens a
 * connection but allows nothing, and a waybill for each Put. Sending a Put twice changes nothing,
 * so neither needs to expire. Both cover the device's revocation list, so that its work cannot be
 * passed on without that.
 */
public final class UploadTokens {
  /** Who wrote a file, and the hash of the revocation list that it put in. */
  public record Sender(PublicKey device, Hash list) {}

  private UploadTokens() {}

  public static Frame pass(byte[] credential, Signer signer, RevocationList list) {
    Hello.Builder hello = Hello.newBuilder().setCourier(true).setInsist(true);
    byte[] signature = signer.sign(bound(Domain.COURIER.begin(), list.hash()));
    hello.setDeviceCredential(Wire.bytes(credential)).setSignature(Wire.bytes(signature));
    Frame.Builder pass = Frame.newBuilder().setHello(hello);
    if (!list.entries().isEmpty()) {
      Place end =
          Place.newBuilder()
              .setPosition(list.entries().size())
              .setHash(Wire.bytes(list.hash()))
              .build();
      pass.setKnownRevocations(Revocations.newBuilder().addMarks(end));
    }
    return pass.build();
  }

  /** Whether a file's first frame says that a revocation list follows. */
  public static boolean announcesList(Frame first) {
    return first.getKnownRevocations().getMarksCount() > 0;
  }

  /** Returns the enrolled device that signed a pass, or throws {@code FormatException}. */
  public static Sender sender(Frame pass, Organization organization, Verifier verifier) {
    Hello hello = pass.getHello();
    PublicKey device =
        organization.authenticate(hello.getDeviceCredential().toByteArray(), verifier);
    Hash list =
        announcesList(pass)
            ? Wire.hash(pass.getKnownRevocations().getMarks(0).getHash())
            : Hash.ZERO;
    Hash signed = bound(Domain.COURIER.begin(), list);
    check(
        verifier.signed(device, signed, hello.getSignature().toByteArray()),
        "the courier's pass is not signed by its sender");
    return new Sender(device, list);
  }

  /** An empty list adds nothing, so its files are those of version 0.2.0. */
  private static Hash bound(Encoder signed, Hash list) {
    return (list.equals(Hash.ZERO) ? signed : signed.id(list)).hash();
  }

  /** Stands for a device's couriers in a gateway's limits, so that they cannot use up its own. */
  public static PublicKey account(PublicKey device) {
    return PublicKey.fromBytes(Domain.COURIER.begin().id(device).hash().toBytes());
  }

  public static Frame sign(Put.Builder put, Signer signer, Hash list) {
    put.setWaybill(Wire.bytes(signer.sign(digest(put.build(), list))));
    return Frame.newBuilder().setPut(put).build();
  }

  /** Says that whoever has these items has all of a space's text. Earlier releases pass over it. */
  public static Frame endOfSpace(Hash space, Collection<Hash> heads, Signer signer, Hash list) {
    Put.Builder put =
        Put.newBuilder()
            .setSpace(Wire.bytes(space))
            .setFromCluster(true)
            .setHeads(Wire.bytes(List.copyOf(heads)));
    return sign(
        put.setHeadsSignature(Wire.bytes(signer.sign(headsDigest(put.build())))), signer, list);
  }

  /** Those items, or none unless the sender signed them. */
  public static List<Hash> heads(Put put, Sender sender, Verifier verifier) {
    return !put.getHeads().isEmpty()
            && verifier.signed(
                sender.device, headsDigest(put), put.getHeadsSignature().toByteArray())
        ? Wire.hashes(put.getHeads())
        : List.of();
  }

  /** It starts with an empty space, as no waybill does. */
  private static Hash headsDigest(Put put) {
    return Domain.CONSIGNMENT
        .begin()
        .bytes(new byte[0])
        .bytes(put.getSpace().toByteArray())
        .bytes(put.getHeads().toByteArray())
        .hash();
  }

  /** Whether a frame uploads just what the device signed, and asks nothing. */
  public static boolean covers(Frame frame, Sender sender, Verifier verifier) {
    Put put = frame.getPut();
    return frame.hasPut()
        && put.getOfferedItems().isEmpty()
        && put.getOfferedParts().isEmpty()
        && !put.hasFragment()
        && verifier.signed(sender.device, digest(put, sender.list), put.getWaybill().toByteArray());
  }

  /** The epoch is left to the courier, whose map is newer. */
  private static Hash digest(Put put, Hash list) {
    Encoder out = Domain.CONSIGNMENT.begin().bytes(put.getSpace().toByteArray());
    for (List<ByteString> bodies : List.of(put.getPartsList(), put.getItemsList())) {
      out.varint(bodies.size());
      bodies.forEach(body -> out.bytes(body.toByteArray()));
    }
    return bound(out, list);
  }
}
