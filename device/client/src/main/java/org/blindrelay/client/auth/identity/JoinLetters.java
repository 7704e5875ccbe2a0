package org.blindrelay.client.auth.identity;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.blindrelay.format.FormatException.check;

import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Random;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.blindrelay.access.JsonForm;
import org.blindrelay.client.JoinProgress.State;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Verifier;
import org.blindrelay.reconcile.JoinWire;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.secrets.SecretBox;
import org.blindrelay.wire.JoinRequest;

/** A request to join and its answer, sealed between one invitation and the administrators. */
public final class JoinLetters {
  /** Every request has this size, whatever its name. */
  private static final int REQUEST_BYTES = 1024;

  private static final int REFUSAL_BYTES = 32;
  private static final byte[] NO_CONTEXT = {};

  /** An administrator's word. The invite's text is empty unless the device has joined. */
  public record Answer(State state, String invite) {}

  private final ContentKey key;

  public JoinLetters(ContentKey key) {
    this.key = key;
  }

  ByteString sealRequest(String json, Random random) {
    byte[] plain = padded(new Encoder().string(json), REQUEST_BYTES);
    return Wire.bytes(new SecretBox(key, "request").seal(plain, NO_CONTEXT, random));
  }

  /** Throws {@code FormatException} unless the invitation and the device have both signed it. */
  public EnrolmentRequest openRequest(JoinRequest request) {
    check(JoinWire.isSigned(request, new Verifier()), "the invitation did not sign that request");
    return EnrolmentRequest.fromJson(open("request", request.getSealed(), NO_CONTEXT).string());
  }

  public ByteString sealAnswer(JoinRequest request, Answer answer, Random random) {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream out = new DeflaterOutputStream(packed)) {
      out.write(answer.invite.getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Encoder plain = new Encoder().string(answer.state.name()).bytes(packed.toByteArray());
    byte[] context = JoinWire.id(request).toBytes();
    return Wire.bytes(
        new SecretBox(key, "answer").seal(padded(plain, REFUSAL_BYTES), context, random));
  }

  /** Throws {@code FormatException} unless it answers this very request. */
  public Answer openAnswer(JoinRequest request, ByteString sealed) {
    Decoder in = open("answer", sealed, JoinWire.id(request).toBytes());
    String state = in.string();
    try (InputStream packed = new InflaterInputStream(new ByteArrayInputStream(in.bytes()))) {
      ByteArrayOutputStream invite = new ByteArrayOutputStream();
      byte[] buffer = new byte[8192];
      for (int read = packed.read(buffer); read >= 0; read = packed.read(buffer)) {
        invite.write(buffer, 0, read);
        check(invite.size() <= JsonForm.MAX_CHARS, "the answer is too large");
      }
      return new Answer(State.valueOf(state), new String(invite.toByteArray(), UTF_8));
    } catch (IOException | IllegalArgumentException e) {
      throw new FormatException("the answer cannot be read by this release", e);
    }
  }

  private Decoder open(String purpose, ByteString sealed, byte[] context) {
    byte[] plain = new SecretBox(key, purpose).open(sealed.toByteArray(), context);
    if (plain == null) {
      throw new FormatException("the " + purpose + " was not sealed for this invitation");
    }
    return new Decoder(plain);
  }

  private static byte[] padded(Encoder out, int bytes) {
    return out.raw(new byte[Math.max(0, bytes - out.size())]).toBytes();
  }
}
