package org.blindrelay.tablet.pages;

import static java.nio.charset.StandardCharsets.UTF_8;

import android.content.Context;
import android.content.Intent;
import android.net.Uri;
import android.os.ParcelFileDescriptor;
import android.provider.DocumentsContract;
import android.util.Log;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import org.blindrelay.app.http.Call;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.tablet.Tablet;

/** Files outside the app, which the user chooses in Android's picker: on a stick, say. */
public final class Documents {
  private static final int MAX_TEXT_BYTES = 4 << 20;

  private Documents() {}

  public static Intent toOpen(String type) {
    return new Intent(Intent.ACTION_OPEN_DOCUMENT)
        .addCategory(Intent.CATEGORY_OPENABLE)
        .setType(type);
  }

  /** With this type the picker keeps the name's ending. The user may choose a file to replace. */
  public static Intent toCreate(String name) {
    return new Intent(Intent.ACTION_CREATE_DOCUMENT)
        .addCategory(Intent.CATEGORY_OPENABLE)
        .setType("application/octet-stream")
        .putExtra(Intent.EXTRA_TITLE, name);
  }

  public static InputStream open(Context context, Uri file) throws IOException {
    InputStream in = context.getContentResolver().openInputStream(file);
    if (in == null) {
      throw new IOException("the file could not be opened");
    }
    return in;
  }

  public static String readText(Context context, Uri file) throws IOException {
    try (InputStream in = open(context, file)) {
      byte[] bytes = Call.readUpTo(in, MAX_TEXT_BYTES);
      if (in.read() >= 0) {
        throw new BlindrelayException("that file is too large to be the right one; choose another");
      }
      return new String(bytes, UTF_8);
    }
  }

  /** What to write. */
  public interface Content {
    InputStream open() throws IOException;
  }

  /** Fills a file, so that its stick can then be pulled out. On failure it is deleted. */
  public static void write(Context context, Uri file, Content content) {
    try (InputStream in = content.open();
        ParcelFileDescriptor opened = context.getContentResolver().openFileDescriptor(file, "w")) {
      if (opened == null) {
        throw new IOException("it could not be opened");
      }
      FileOutputStream out = new FileOutputStream(opened.getFileDescriptor());
      byte[] piece = new byte[64 << 10];
      for (int count = in.read(piece); count >= 0; count = in.read(piece)) {
        out.write(piece, 0, count);
      }
      if (opened.getStatSize() >= 0) { // It is no pipe.
        out.getChannel().truncate(out.getChannel().position()); // Opening does not.
        opened.getFileDescriptor().sync();
      }
    } catch (IOException | RuntimeException e) {
      delete(context, file);
      throw new BlindrelayException("the file was not written: " + e.getMessage(), e);
    }
  }

  /** For a file that will get no content. One that the user meant to replace stays as it was. */
  public static void deleteIfEmpty(Context context, Uri file) {
    try (InputStream in = open(context, file)) {
      if (in.read() < 0) {
        delete(context, file);
      }
    } catch (IOException | RuntimeException e) {
      Log.w(Tablet.LOG, "an unfinished file could not be read");
    }
  }

  private static void delete(Context context, Uri file) {
    try {
      DocumentsContract.deleteDocument(context.getContentResolver(), file);
    } catch (IOException | RuntimeException e) {
      Log.w(Tablet.LOG, "an unfinished file could not be deleted");
    }
  }
}
