package org.blindrelay.reconcile;

import static org.blindrelay.format.FormatException.check;

import org.blindrelay.access.Credential;
import org.blindrelay.access.MirrorAdmission;
import org.blindrelay.access.Organization;
import org.blindrelay.format.Build;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Domain;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Verifier;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Hello;

/**
 * How a connection's opener says who it is, with no round trip. It signs the hash of the TLS
 * certificate that it is talking to, so whoever receives a hello can use it nowhere else.
 */
public final class Hellos {
  private static final int VERSION = 1;

  private Hellos() {}

  public static Frame ofNode(int node, Signer signer, Hash tlsPin) {
    return sign(Hello.newBuilder().setNode(node), signer, tlsPin);
  }

  public static Frame ofDevice(byte[] credential, Signer signer, Hash tlsPin) {
    return sign(Hello.newBuilder().setDeviceCredential(Wire.bytes(credential)), signer, tlsPin);
  }

  public static Frame ofMirror(Credential credential, Signer signer, Hash tlsPin) {
    Hello.Builder hello = Hello.newBuilder().setMirrorKey(Wire.bytes(signer.publicKey()));
    return sign(hello.setDeviceCredential(Wire.bytes(credential.encode())), signer, tlsPin);
  }

  /** Returns the key of the admitted mirror that said hello, or throws {@code FormatException}. */
  public static PublicKey mirror(
      Hello hello, Organization organization, Hash tlsPin, Verifier verifier) {
    checkProtocol(hello);
    PublicKey key = PublicKey.fromBytes(hello.getMirrorKey().toByteArray());
    PublicKey holder =
        organization.authenticate(hello.getDeviceCredential().toByteArray(), verifier);
    check(holder.equals(MirrorAdmission.idOf(key)), "no administrator has admitted this mirror");
    verify(hello, key, tlsPin, verifier);
    return key;
  }

  /** Returns the node that said hello, or throws {@code FormatException}. */
  public static int node(Hello hello, ClusterMap map, Hash tlsPin, Verifier verifier) {
    int node = hello.getNode();
    checkProtocol(hello);
    check(hello.hasNode() && node >= 0 && node < map.nodes().size(), "no such node is in the map");
    verify(hello, map.nodes().get(node).key(), tlsPin, verifier);
    return node;
  }

  /** Returns the enrolled device that said hello, or throws {@code FormatException}. */
  public static PublicKey device(
      Hello hello, Organization organization, Hash tlsPin, Verifier verifier) {
    check(hello.hasDeviceCredential(), "the connection did not start with a device's hello");
    checkProtocol(hello);
    PublicKey device =
        organization.authenticate(hello.getDeviceCredential().toByteArray(), verifier);
    verify(hello, device, tlsPin, verifier);
    return device;
  }

  /** Comes before anything else is read, which another protocol may write otherwise. */
  static void checkProtocol(Hello hello) {
    if (hello.getVersion() != VERSION) {
      String own = "blindrelay " + Build.VERSION;
      String other = "blindrelay " + Build.claimed(hello.getRelease());
      throw new FormatException(
          (own + " and " + other + " speak different protocols; upgrade the side that has ")
              + (hello.getVersion() > VERSION ? own : other));
    } else if (Build.isTooOld(hello.getRelease())) {
      throw new FormatException(Build.adviceFor(hello.getRelease()));
    }
  }

  private static Frame sign(Hello.Builder hello, Signer signer, Hash tlsPin) {
    hello.setVersion(VERSION).setRelease(Build.VERSION);
    hello.setSignature(Wire.bytes(signer.sign(digest(tlsPin))));
    return Frame.newBuilder().setHello(hello).build();
  }

  private static void verify(Hello hello, PublicKey key, Hash tlsPin, Verifier verifier) {
    check(
        verifier.signed(key, digest(tlsPin), hello.getSignature().toByteArray()),
        "the hello is not signed by its sender for this connection");
  }

  private static Hash digest(Hash tlsPin) {
    return Domain.HELLO.begin().varint(VERSION).id(tlsPin).hash();
  }
}
