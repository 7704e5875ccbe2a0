package org.blindrelay.reconcile;

import static org.blindrelay.format.FormatException.check;

import com.google.protobuf.ByteString;
import java.util.List;
import org.blindrelay.access.Organization;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Verifier;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Hello;
import org.blindrelay.wire.Put;

/**
 * What a device signs so that a courier with no keys can upload for it: a pass, which opens a
 * connection but allows nothing, and a waybill for each Put. Sending a Put twice changes nothing,
 * so neither needs to expire.
 */
public final class Waybills {
  private static final Hash PASS = Domain.COURIER.begin().hash();

  private Waybills() {}

  public static Frame pass(byte[] credential, Signer signer) {
    Hello.Builder hello = Hello.newBuilder().setCourier(true).setInsist(true);
    hello.setDeviceCredential(Wire.bytes(credential)).setSignature(Wire.bytes(signer.sign(PASS)));
    return Frame.newBuilder().setHello(hello).build();
  }

  /** Returns the enrolled device that signed a pass, or throws {@code FormatException}. */
  public static PublicKey sender(Hello pass, Organization organization, Verifier verifier) {
    PublicKey device =
        organization.authenticate(pass.getDeviceCredential().toByteArray(), verifier);
    check(
        verifier.signed(device, PASS, pass.getSignature().toByteArray()),
        "the courier's pass is not signed by its sender");
    return device;
  }

  /** Stands for a device's couriers in a gateway's limits, so that they cannot use up its own. */
  public static PublicKey account(PublicKey device) {
    return PublicKey.fromBytes(Domain.COURIER.begin().id(device).hash().toBytes());
  }

  public static Frame sign(Put.Builder put, Signer signer) {
    put.setWaybill(Wire.bytes(signer.sign(digest(put.build()))));
    return Frame.newBuilder().setPut(put).build();
  }

  /** Whether a frame uploads just what the device signed, and asks nothing. */
  public static boolean covers(Frame frame, PublicKey device, Verifier verifier) {
    Put put = frame.getPut();
    return frame.hasPut()
        && put.getOfferedItems().isEmpty()
        && put.getOfferedParts().isEmpty()
        && verifier.signed(device, digest(put), put.getWaybill().toByteArray());
  }

  /** The epoch is left to the courier, whose map is newer. */
  private static Hash digest(Put put) {
    Encoder out = Domain.CONSIGNMENT.begin().bytes(put.getSpace().toByteArray());
    for (List<ByteString> bodies : List.of(put.getPartsList(), put.getItemsList())) {
      out.varint(bodies.size());
      bodies.forEach(body -> out.bytes(body.toByteArray()));
    }
    return out.hash();
  }
}
