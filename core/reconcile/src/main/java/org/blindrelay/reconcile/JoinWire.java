package org.blindrelay.reconcile;

import static org.blindrelay.format.FormatException.check;

import com.google.protobuf.ByteString;
import java.util.stream.Stream;
import org.blindrelay.access.Credential;
import org.blindrelay.access.Organization;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Verifier;
import org.blindrelay.wire.JoinRequest;

/** What is signed in a request to join. A node can check all of it, and learns no name. */
public final class JoinWire {
  /** It holds the longest credential and the longest name. */
  public static final int MAX_REQUEST_BYTES = 4096;

  /** It holds the packed map of a large cluster. */
  public static final int MAX_ANSWER_BYTES = 512 << 10;

  /** The longest that a node holds an administrator's call. */
  public static final int MAX_CALL_MILLIS = 50_000;

  private JoinWire() {}

  /** What the maker of an invitation signs. It is no certificate, and opens no session. */
  public static Hash signedByMaker(PublicKey invitation, Hash terms) {
    return Domain.ENROLMENT.begin().string("invitation").id(invitation).id(terms).hash();
  }

  public static Hash signedByInvitation(ByteString sealed) {
    return Domain.ENROLMENT.begin().string("join request").bytes(sealed.toByteArray()).hash();
  }

  /** It covers every field, so two requests with one id are as good as each other. */
  public static Hash id(JoinRequest request) {
    Encoder out = Domain.ENROLMENT.begin().string("join request's id");
    Stream.of(
            request.getInvitation(),
            request.getTerms(),
            request.getMakerCredential(),
            request.getMakerSignature(),
            request.getSealed(),
            request.getSignature())
        .forEach(field -> out.bytes(field.toByteArray()));
    return out.hash();
  }

  public static PublicKey invitation(JoinRequest request) {
    return PublicKey.fromBytes(request.getInvitation().toByteArray());
  }

  /** Returns the credential of the invitation's maker, or throws {@code FormatException}. */
  public static Credential maker(
      JoinRequest request, Organization organization, Verifier verifier) {
    byte[] credential = request.getMakerCredential().toByteArray();
    PublicKey maker = organization.authenticate(credential, verifier);
    Hash signed = signedByMaker(invitation(request), Wire.hash(request.getTerms()));
    check(
        Credential.decode(credential).isAdministrator()
            && verifier.signed(maker, signed, request.getMakerSignature().toByteArray()),
        "no administrator of this organization made that invitation");
    return Credential.decode(credential);
  }

  /** Whether its sender has the invitation's secret. */
  public static boolean isSigned(JoinRequest request, Verifier verifier) {
    return verifier.signed(
        invitation(request),
        signedByInvitation(request.getSealed()),
        request.getSignature().toByteArray());
  }
}
