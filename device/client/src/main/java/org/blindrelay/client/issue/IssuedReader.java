package org.blindrelay.client.issue;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toList;
import static org.blindrelay.format.FormatException.check;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.blindrelay.client.IssuedReport;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.Json;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.io.DigestOutputStream;

/** Verifies one issued file. Its memory follows the report's value, and not its attachments. */
public final class IssuedReader {
  private static final int CHUNK_BYTES = 3 << 14;
  private static final String ALTERED = "it was changed after it was issued";
  private static final String ADVICE =
      ". Ask for the original file: saving it from a browser or an editor changes it too.";

  private final DataInputStream in;

  public IssuedReader(InputStream in) {
    this.in = new DataInputStream(new BufferedInputStream(in));
  }

  public IssuedReport read() {
    return Verification.run(
        "report",
        ADVICE,
        () -> {
          try {
            return verify();
          } catch (IllegalArgumentException e) {
            throw new FormatException(ALTERED, e); // It is not Base64.
          }
        });
  }

  private IssuedReport verify() throws IOException {
    ByteArrayOutputStream start = new ByteArrayOutputStream();
    expect(IssuedPage.START);
    int first = in.readUnsignedByte();
    boolean hasOthers = first == IssuedPage.WITH_OTHER_GRANTS.charAt(0);
    int version = (hasOthers ? in.readUnsignedByte() : first) - '0';
    check(
        version >= 1 && version <= IssuedPage.NEWEST_VERSION,
        "it was changed, or is of a later release");
    expect(IssuedPage.AFTER_VERSION);
    for (int next = in.readUnsignedByte(); next != '"'; next = in.readUnsignedByte()) {
      check(start.size() < Footprint.LIMIT, "its value is too large for this heap");
      start.write(next);
    }
    Evidence evidence = Evidence.decode(decode(start.toByteArray()));
    check(hasOthers != evidence.others().isEmpty(), ALTERED);
    Seal seal = evidence.verify();
    IssuedPage page = new IssuedPage(new Comparison(), this::checkAttachment, version);
    page.drawAfterEvidence(seal, evidence.content());
    check(in.read() < 0 && page.needs(version), ALTERED);
    Content content = evidence.content();
    CopyOutline outline = CopyOutline.in(content);
    List<Map<Hash, PublicKey>> grantors = evidence.grantors(seal.space());
    return new IssuedReport(
        content.organization(),
        seal.space(),
        seal.document(),
        seal.id(),
        seal.signer(),
        seal.device(),
        grantors.get(0),
        List.copyOf(grantors.subList(1, grantors.size())),
        evidence.certifiers(seal.space()),
        seal.signedAt(),
        seal.reason(),
        Json.parsePrinted(content.json()),
        outline == null
            ? content.attachments().stream().map(Content.Attached::name).collect(toList())
            : outline.originals().stream().map(IssuedReport.Original::name).collect(toList()),
        outline == null ? List.of() : outline.originals());
  }

  private void expect(String start) throws IOException {
    byte[] expected = start.getBytes(UTF_8);
    check(
        Arrays.equals(next(expected.length), expected), "it does not start as an issued one does");
  }

  private void checkAttachment(Content.Attached file) throws IOException {
    DigestOutputStream digest = new DigestOutputStream(new SHA256Digest());
    for (long left = file.size(); left > 0; left -= CHUNK_BYTES) {
      digest.write(decode(next(((int) Math.min(left, CHUNK_BYTES) + 2) / 3 * 4)));
    }
    check(
        Hash.fromBytes(digest.getDigest()).equals(file.digest()),
        "a photo or file in it was changed");
  }

  private static byte[] decode(byte[] base64) {
    byte[] bytes = Base64.getDecoder().decode(base64);
    check(Arrays.equals(Base64.getEncoder().encode(bytes), base64), ALTERED);
    return bytes;
  }

  private byte[] next(int length) throws IOException {
    byte[] bytes = new byte[length];
    in.readFully(bytes);
    return bytes;
  }

  /** Takes only the bytes that come next in the file. */
  private final class Comparison extends OutputStream {
    @Override
    public void write(int next) throws IOException {
      check(in.readByte() == (byte) next, ALTERED);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      check(
          Arrays.equals(next(length), Arrays.copyOfRange(bytes, offset, offset + length)), ALTERED);
    }
  }
}
