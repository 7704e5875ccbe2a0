package org.blindrelay.client.documents.attachments;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.blindrelay.format.FormatException.check;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.blindrelay.client.IssuedReport.Original;
import org.blindrelay.client.documents.changes.Blob;
import org.blindrelay.client.issue.IssuedPage;
import org.blindrelay.client.issue.KeptOpen;
import org.blindrelay.client.issue.Verification;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.Domain;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;

/**
 * The attachments that go apart from a customer's copy, as a ZIP file. The copy names each by a
 * hash of its reference, which its signer had even without the file. The ZIP file has the
 * references, and a file is checked by encrypting it again under that key.
 */
public final class Originals {
  private static final String KEYS = "keys.txt";
  private static final int MAX_KEY_BYTES = 4096;
  private static final int MAX_NAME_CHARACTERS = 60;
  private static final Pattern NUMBERED = Pattern.compile("([0-9]{4,9}) .*", Pattern.DOTALL);

  private Originals() {}

  public static Original describe(String name, byte[] reference) {
    return new Original(
        name, Attachment.decode(reference).content().bytes(), commitment(reference));
  }

  private static Hash commitment(byte[] reference) {
    return Domain.SEALED_CONTENT.begin().string("original").bytes(reference).hash();
  }

  /** What the file with this index is called, in a way that every file system takes. */
  private static String fileName(int index, String attachment) {
    String safe = IssuedPage.captionOf(attachment).replaceAll("[^\\p{L}\\p{N}._-]+", "_");
    int over = Math.max(0, safe.codePointCount(0, safe.length()) - MAX_NAME_CHARACTERS);
    return IssuedPage.numberOf(index) + " " + safe.substring(safe.offsetByCodePoints(0, over));
  }

  /** It does not close the stream. {@code reader} writes out the attachment with a name. */
  public static void write(
      Map<String, byte[]> references, BiConsumer<String, OutputStream> reader, OutputStream target)
      throws IOException {
    try (ZipOutputStream zip = new ZipOutputStream(new KeptOpen(target), UTF_8)) {
      zip.setLevel(Deflater.NO_COMPRESSION);
      zip.putNextEntry(new ZipEntry(KEYS));
      for (byte[] reference : references.values()) {
        zip.write((Base64.getEncoder().encodeToString(reference) + "\n").getBytes(UTF_8));
      }
      int index = 0;
      for (String name : references.keySet()) {
        zip.putNextEntry(new ZipEntry(fileName(index++, name)));
        reader.accept(name, zip);
      }
    }
  }

  /**
   * Throws unless a folder has just these. It checks the unpacked files, since programs may read
   * one ZIP file in different ways.
   */
  public static void verify(List<Original> originals, Path folder) {
    Verification.run(
        "folder of originals",
        ". Unpack the original ZIP file into an empty folder, and name that.",
        () -> {
          check(Files.isRegularFile(folder.resolve(KEYS)), "it has no " + KEYS);
          check(
              Files.size(folder.resolve(KEYS)) <= (long) MAX_KEY_BYTES * originals.size(),
              "its keys are another report's");
          List<String> keys = Files.readAllLines(folder.resolve(KEYS), ISO_8859_1);
          check(keys.size() == originals.size(), "its keys are another report's");
          Map<Integer, Path> files = byIndex(folder, originals.size());
          for (int i = 0; i < originals.size(); i++) {
            Path file = files.get(i);
            if (file == null) {
              throw new FormatException("it lacks '" + fileName(i, originals.get(i).name()) + "'");
            }
            checkFile(file, referenceIn(keys.get(i), originals.get(i)));
          }
          return true;
        });
  }

  /** Only the numbers count, since file systems respell names. Hidden files are passed over. */
  private static Map<Integer, Path> byIndex(Path folder, int count) throws IOException {
    Map<Integer, Path> files = new HashMap<>();
    try (DirectoryStream<Path> all = Files.newDirectoryStream(folder)) {
      for (Path file : all) {
        String name = String.valueOf(file.getFileName());
        if (!name.equals(KEYS) && !name.startsWith(".")) {
          Matcher numbered = NUMBERED.matcher(name);
          int index = numbered.matches() ? Integer.parseInt(numbered.group(1)) - 1 : -1;
          check(
              index >= 0 && index < count && files.put(index, file) == null,
              "'" + Names.shown(name) + "' is not one of them");
        }
      }
    }
    return files;
  }

  private static Attachment referenceIn(String line, Original original) {
    try {
      byte[] reference = Base64.getDecoder().decode(line);
      check(commitment(reference).equals(original.commitment()), "its keys are another report's");
      return Attachment.decode(reference);
    } catch (IllegalArgumentException e) {
      throw new FormatException("its keys were changed", e);
    }
  }

  /** The ciphertext is only hashed, so no second text under that key gets out. */
  private static void checkFile(Path file, Attachment reference) throws IOException {
    String changed = "'" + Names.shown(String.valueOf(file.getFileName())) + "' was changed";
    check(Files.size(file) == reference.content().bytes(), changed);
    try (InputStream in = Files.newInputStream(file)) {
      check(Blob.write(in, reference.cipher(), part -> {}).equals(reference.content()), changed);
    }
  }
}
